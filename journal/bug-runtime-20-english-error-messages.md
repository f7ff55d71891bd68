# runtime-20: errors are recognized by their English text (open)

**Found by** a model reviewer of the code.

**Symptom.** In another locale, a full disk is reported as an I/O error instead of 53100, and a stopped node is noticed later.

**Cause.** `StorageErrors` and `NettyTransport` match the C library's messages, since Java exposes no error number.

**Not attempted.**

**Test.** `OpenStorageBugsTest`.
