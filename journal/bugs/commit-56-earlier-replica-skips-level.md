# commit-56: a catalog replica of 6b86ebf8 diverged after the feature level had risen

**Found by** a model tester of upgrades. One replica of an upgraded cluster was started on 6b86ebf8 again. It skipped later commits without a word, and all workers halted as forks when it was elected.

**Cause.** A replica turns every exception of a commit into its rejection, also that of a level which it lacks. It stops only at an entry of an unknown format version.

**Fix.** The entry that raises the level has that level as its format version. From level 5 a release reads versions up to its own level, so the same holds for later ones.
A model tester found that the unreleased builds of level 4 read only up to version 3, and stopped at a raise to their own level. That raise now has version 3.

**Test.** `CatalogStoreTest.entryThatRaisesTheFeatureLevelHasThatLevelAsItsFormatVersion` failed before the fix. In the tester's script the replica of 6b86ebf8 now logs
"a catalog log entry has format version 5" and stops its log. It won none of 15 elections, no worker halted, and it caught up once it was upgraded again. The script still exits with 1, because
that release's `/health` answers 200 with its earlier version; this release cannot change that.

**The alert.** No node reported that the cluster had lost that replica. Each upgraded replica now lists a peer whose last reported level is below the cluster's in its `alerts`.
A first form used only the latest poll, and with real processes the alert was absent in 17 of 40 samples, because the earlier release keeps restarting its log. It now stays until the peer reports a sufficient level.
In a second run it was present in all 40 samples, and ended with the upgrade. `VotingGuardTest.replicaBelowTheFeatureLevelOfTheClusterRaisesAnAlert` uses the new method, so it was not run before the fix.

**Cost.** Log entries of format version 5.
