# commit-54: FOR SYSTEM_TIME trusted times that the log contradicts

**Found by** a model tester with a history checker, as a gap in the fix of [commit-12](commit-12-system-time.md). Once its time had passed, an `INSERT` from a clock that was 80 s ahead was
omitted. A `DELETE` from a clock that was an hour behind showed at times before it was sent.

**Cause.** Two times that contradict their order by more than a minute gave 55000 only for a time between them. Either commit can be the wrong one, and its true time is then outside that interval.

**Fix.** Both commits count like one from the future: they lie somewhere between their nearest neighbors that nothing contradicts.

The first fix dropped the earlier rule, and a model tester got wrong rows when a second commit of the wrong clock, inverted by less than a minute, decided alone. Both rules now apply.

**Tests.** Three cases of `CommitTimesTest` failed before the fix. One replaces a test that had asserted the two wrong answers. The tester's script passes.

**Cost.** 55000 covers the time up to those neighbors; if the latest commit is such a one, all later times until the next commit. A lookup reads the commit times twice, and holds 8 bytes for each.
