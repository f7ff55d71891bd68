# operations-11: a power loss emptied new TLS certificates

**Found by** a model tester of disk faults.

**Symptom.** After a power loss within 30 s of `cluster start --tls`, the certificates had 0 bytes, and the cluster did not start.

**Cause.** The keys were fsynced, but neither the certificates nor the directory.

**Fix.** Certificates are written with `DurableFiles.replaceFile`, and the parent of a new directory is fsynced.

**Test.** `CertificateAuthorityTest.syncsEveryFileAndTheDirectoriesThatNameIt` records the fsync calls with the JDK's flight recorder. Only the original
script, which needs root and a loop device, drops unsynced writes.

**Original script.** `power_loss_empties_tls_certificates.py` passes.

**Cost.** None.
