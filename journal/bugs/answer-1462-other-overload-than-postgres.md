# answer-1462: a call chose another overload than PostgreSQL

**Found by** a model developer who followed a lead, with random overloads of one to three parameters against PostgreSQL 18.

**Symptom.** Of 6,165 calls, 12 ran another function, and 123 failed with 42725 although PostgreSQL chooses one. `f(1, 'a')` chose `f(numeric, text)` over `f(float8, varchar)`.

**Cause.** SQL functions had a rule of their own, whose score mixed the preferences for typed and untyped arguments. [answer-1101](answer-1101-overload-for-untyped-argument.md) only broke its ties.

**Fix.** They use `OverloadResolver`, like the built-in functions. A call that is ambiguous there keeps the choice of 0.5, so no working call is refused.
A stored text chooses by the old score among the functions that it has recorded, unless it has recorded one for the types of the call. New definitions do so wherever the rules differ, so those of 0.5 keep their meaning, and their dumps get casts.

`OverloadResolver` narrowed the candidates one untyped argument after the other, which left 5 wrong choices in 9,251 calls. It now intersects the choices of all positions.
That changed none of 1,702 enumerated calls of built-in functions with two or more untyped arguments.

**Cost.** A direct call can choose another function than in 0.5. During an upgrade, a worker of 0.5 resolves a new view that calls two such overloads by its own rule.

**Test.** The last cases of `statement/functions.slt`, which failed before, and `FormerDefinitionTest.viewKeepsTheOverloadThatRelease05Chose`.
