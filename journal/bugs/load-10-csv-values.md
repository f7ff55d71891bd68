# load-10: a load dropped gzip members and changed values

**Found by** a model tester of the clients.

**Symptom.** The rows after a damaged gzip member were dropped, `25.000` became 25, and `1.05 years` became 13 months.

**Cause.** The JDK takes a bad member header for the end of the file. Any zero fraction was stripped from an integer. Intervals
were only checked for a seventh fractional digit.

**Fix.** Commons Compress reads gzip. The interval parser reports whether it rounded. A number such as `25.000` is refused for a
column without a fraction, and in a semicolon-separated file also for a scale below 3, until `--decimal-comma` or the new
`--decimal-point` settles it. For other numeric columns the point remains a decimal point, since ordinary files have such values.

**Test.** Three cases of `LoadInputTest`, which failed before the fix.
The original script passes.

**Cost.** One more library. A gzip file with trailing zero bytes is refused.

**Directories.** A model tester of this fix saw `n=25.000` load as 25. Directory values now get the same check.
