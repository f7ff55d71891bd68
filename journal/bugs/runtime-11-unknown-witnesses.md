# runtime-11: workers that nobody could poll became witnesses

**Found by** a model tester of large clusters.

**Symptom.** Eight workers joined while the health service was down, and some became witnesses. When the catalog went down too, every read failed.

**Cause.** The witness set has only names, which a worker resolves in its membership view. The new workers were in no view.

**Fix.** A worker reports that it is unknown to its peers if the health service has not listed it and it knows no other worker to greet. The catalog makes such a worker neither
a witness nor a standby. Addresses in the metadata were rejected, because nodes may move to other ports.

**Test.** The scenario `WORKERS_JOIN_WITHOUT_HEALTH_SERVICE`. Such workers became witnesses while they did not report this.

**Original script.** `unknown_witnesses_stop_reads.py` exits with 0.

**Cost.** Until the health service returns, such workers replace no lost witness.
