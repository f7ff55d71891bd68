# lake-1107: `nyala sql` refused a script with a byte order mark

**Found by** a model tester of clients.

**Symptom.** Its first statement failed with 42601. psql accepts such a file.

**Cause.** The mark became part of the first word.

**Fix.** It is skipped.

**Test.** `SqlShellTest.skipsAByteOrderMark`, which failed before.
