# runtime-14: a client that stalls inside a long `COPY` row keeps its permit (open)

**Found by** a model reviewer of the promises.

**Symptom.** A client that stalls inside a `COPY` row of over 8 MiB keeps its permit, and other large queries can wait for it.

**Cause.** A stalled load ends its statement only at a row boundary.

**Not attempted.**

**Test.** `OverloadTest`, marked as intermittent.
