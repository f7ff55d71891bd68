# security-1063: `has_load_label` and `producer_sequence` in a view used the reader alone

**Found by** a model reader of [security-921](security-921-view-shows-true-size.md).

**Symptom.** A superuser's materialized view over an ordinary role's view stored whether a private table has a label, and the numbers of the superuser's producers.

**Cause.** As in security-921.

**Fix.** Both are bound to `$call_in_view`. `producer_sequence` fails with 42501 unless each owner is the current role, a superuser, or has the session's user. NULL would make a producer start again.

**Cost.** A view of one ordinary role can no longer show another one its producers.

**Test.** `AccessPathTest.viewShowsOnlyTheLabelsAndProducersThatItsOwnerMaySee`, which failed before the fix.
