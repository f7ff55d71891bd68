# security-711: removing a worker lost its latest audit records

**Found by** a model tester of operator tools.

**Symptom.** None of 11 logins and denials on a running worker appeared after `node remove`.

**Cause.** The collector skipped removed workers, and nothing loaded their spools first.

**Fix.** A removed worker asks a peer to load its records of both logs, before and after it drains its sessions. A worker that only stops does so for the audit log, for up to 3 s, since it may be removed while it is down. The watermark of a removed worker is kept, so nothing is loaded twice.

**Left.** The removal of a crashed worker still loses what it had not handed over, like a lost disk. So does one while no peer can commit within `drain-timeout`.

**Cost.** One commit at each stop, and a new request, 161. A peer of 0.5 refuses it, and the records then stay on the disk.

**Test.** `LogHandoverTest`. Its case of a removal fails on 0.5; that of a plain stop was not run there. The original script exits with 0.
