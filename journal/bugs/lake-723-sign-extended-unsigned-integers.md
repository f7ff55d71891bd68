# lake-723: sign-extended unsigned integers were stored as negative numbers

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** 200 in a `UINT_8` column of a Java writer loaded as -56.

**Cause.** The 8-bit and 16-bit types were read as wider signed ones.

**Fix.** Such a value is refused. With rounding allowed it is masked, as pyarrow reads it. Bounds outside the range are unknown. An import, which never rounds, refuses the file, so workers of two releases cannot read a new file differently.

**Test.** `ForeignValuesTest.signExtendedUnsignedIntegerIsNotNegative`.

**Cost.** The Bloom filters of these two types are not used.
