# runtime-20: errors were recognized by their English text

**Found by** a model reviewer of the code.

**Symptom.** In another locale, a full disk was reported as an I/O error instead of 53100, and a stopped node was noticed later.

**Cause.** `StorageErrors` and `NettyTransport` match the C library's messages, since Java exposes no error number.

**Fix.** `bin/nyala` sets `LANGUAGE=C`, which turns off the C library's translations whatever `LC_ALL` is, and leaves the encoding of file
names alone. The nodes of a local cluster inherit it.

**Test.** `LauncherScriptTest` runs the script in German. Without the fix it printed "Ist kein Verzeichnis". It replaces a test that passed a German
message to `StorageErrors` in an English process, which no process can do to itself.

**Cost.** None. A node that is started with `java` directly needs that variable too.
