# load-28: nyala load split a row at a stray CR

**Found by** a second model tester of the fixes.

**Symptom.** An unquoted value with a CR, among lines that end with LF, became two rows.

**Cause.** The fix of load-19 reached only `COPY`.

**Fix.** The loader applies the same rule outside quotes, and accepts CR CR LF.

**Test.** `LoadInputTest.refusesAStrayCarriageReturn`, which loads four rows for three with the check taken out. The original script failed before the
fix and passes.

**Cost.** A file that mixes lone CRs and LFs is refused.
