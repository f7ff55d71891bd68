# security-11: a dropped role still read its portal

**Found by** a model tester of the fix of security-7. After `DROP ROLE`, the protocol's Execute message returned further rows. Any role could also test a label of a dropped table by its OID.

**Cause.** Only `FETCH` checked the role, and `has_load_label` checked only tables that it found.

**Fix.** A portal checks the role whenever it is resumed. A table that does not exist needs a superuser. The check first refused a role that the
open transaction had created, which another model tester found.

**Test.** `LoginTest`, whose two new cases failed before the fix.

**Cost.** None known.
