# operations-1741: after a change of the number of catalog replicas, the catalog waited without a reason

**Found by** a model tester of the operator's tools. Release 0.5 has it too.

**Symptom.** After a full stop and a change of `catalog-addresses` from one address to three, or back, the catalog never served. `alerts` and `waiting_for` were empty, and no page had a procedure. No data was lost.

**Cause.** Ratis takes the members of its group from the log, and nothing compared them with the setting.

**Fix.** The replica names the difference in its log and in `alerts`, and the manual has the procedure: start all replicas empty, so that they recover from the workers.
Refusing the start was rejected, since a replica with an old or foreign log may still set it aside and catch up. `nyala recover` still says only that the catalog is recovering.

**Test.** `ReplicaHealthTest.aReplicaWithAnotherNumberOfAddressesSaysSo` failed before the fix. The original script passes in both directions, and so does the procedure, which has no test in the project.

**Cost.** None.
