# answer-925: a name that contains 'now' counts as a time

**Found by** a model tester of the fixes to stored definitions.

**Symptom.** A view on a function of 0.5 resolved `'known_carriers'::regclass` in its reader's search path. Never released.

**Cause.** The test for clock words searched any literal for a substring.

**Fix.** It skips object names, and matches whole words.

**Test.** `FormerDefinitionTest.nameThatContainsAClockWordIsBound`.
