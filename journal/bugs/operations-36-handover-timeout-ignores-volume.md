# operations-36: `node remove` and `cluster start --restore` gave up during a long copy

**Found by** a model tester that read the code. It was not run, since it takes ten minutes.

**Symptom.** The command would fail with "has handed over no file for 10 minutes" while a replica set of over 30 GB was being copied at the default
`repair-rate`. The handover itself went on, and nothing was lost.

**Cause.** The command sees progress only when a whole set has moved, and its timeout was fixed.

**Fix.** The timeout grows by a second for every 5 MiB that the worker or the backup has to hand over. `cluster start --restore`, which cannot be repeated, knows `repair-rate`,
and allows ten times as long as a lower rate needs.

**Limit.** `node remove` had only SQL, which showed neither `repair-rate` nor the files of an undo. So a rate below 5 MiB/s or a large dropped table could still exceed its timeout: [operations-66](operations-66-removal-timeout-at-low-repair-rate.md).
The handover goes on, and the message says to repeat the command. Counting copied bytes as progress was rejected: a move that only verifies copies none, and other repairs would hide one that is stuck.

**Test.** `HandoverTimeoutTest` checks that the timeout grows with the volume and with a lower rate. Each assertion was seen to fail with its part of the fix reverted.

**Cost.** A handover that is stuck is reported later.
