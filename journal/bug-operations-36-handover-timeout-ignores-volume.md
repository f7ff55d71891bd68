# operations-36: `node remove` and `cluster start --restore` gave up during a long copy

**Found by** a model tester that read the code. It was not run, since it takes ten minutes.

**Symptom.** The command would fail with "has handed over no file for 10 minutes" while a replica set of over 30 GB was being copied at the default
`repair-rate`. The handover itself went on, and nothing was lost.

**Cause.** The command sees progress only when a whole set has moved, and its timeout was fixed.

**Fix.** The timeout grows by a second for every 5 MiB that the worker or the backup has to hand over.

**Limit.** `system.files` lists only current files, so a large dropped table can still exceed the timeout. Repeat `node remove` then.

**Test.** `HandoverTimeoutTest` checks only that the timeout grows.

**Cost.** A handover that is stuck is reported later.
