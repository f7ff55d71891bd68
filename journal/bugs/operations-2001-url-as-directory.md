# operations-2001: a URL was taken for a local directory

**Found by** a model tester of first uses.

**Symptom.** `nyala backup create s3://backups/nyala` and `nyala export ... s3://lake/table` exited with 0, and wrote to `./s3:/`.

**Cause.** `Path.of` accepts any text.

**Fix.** `LocalPaths.parsePath` refuses a scheme followed by a slash. It is the converter of all `Path` arguments of the command line, the parser of all path settings, and reads the path of an import and the
certificate files of a client. An `sslrootcert` that was a URL had counted as an absent file. One slash suffices, for `file:/data` and `dbfs:/data`; `./s3:/data` still names the directory.

**Tests.** `PathArgumentTest` and `SettingsTest.everyPathSettingRefusesAUrl` enumerate the arguments and settings, and failed before.
