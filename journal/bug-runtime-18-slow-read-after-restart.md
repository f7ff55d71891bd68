# runtime-18: slow reads after restarts, and two unexplained failures

**Found by** the history checker, with seeds 9001 and 9004, and by single runs of two overload tests.

**State.** Open, and not attempted. `history-checker.md` has the likely cause of the slow reads: the wait for the witnesses and the
execution on new JVMs add up on an overloaded machine. A later model tester of the core saw four correct reads of 17 to 33 s among
66,172, with more processes than processors, and did not isolate their cause either.

**Test.** `RestartLatencyTest` has the schedule of seed 9001, and is marked as intermittent. It passed in its first run.
