# lake-1483: some text files have two readings (open)

**Found by** model testers of the loader. [text-misreads.md](../text-misreads.md) has the cases that are refused, and lists the others.

**Symptom.** `nyala load --create` of a single file of only text, without a header and without `--no-header`, stores its first record as the column names.

**Why no fix exists.** These three lines are the export of three people without a header, and also that of two rows under the column names `anna` and `berlin`:

```csv
anna,berlin
kim,oslo
lee,turku
```

The loader gets the same bytes and options in both cases, and the right results have three rows and two. Any rule is wrong for one. Refusing both refuses every such file with a real header, such as `name,city`,
which the manual loads without an option: only the meaning of the words differs. Each other case of the list is such a pair of writers with equal bytes.

**Test.** `LoadTextTest.keepsTheFirstRecordOfTextWithoutAHeader`, an expected failure.
