# load-11: nyala sql exited with 0 after corrupting or losing data

**Found by** a model tester of the clients.

**Symptom.** Binary COPY output had U+FFFD for its bytes, a full disk truncated the output, and a windows-1252 script on standard
input stored U+FFFD.

**Cause.** All output passed through a `PrintWriter` over `System.out`, both of which hide errors. Standard input was decoded
leniently.

**Fix.** Binary COPY output goes to the byte stream. Text goes through a strict encoder, and an output error ends the script with
status 1. Scripts are decoded strictly, and the error names the line.

**Test.** Five cases of `SqlShellTest`, which run the command as a process and failed before the fix.
The original script passes.

**Cost.** A closed pipe now gives a message and status 1.
