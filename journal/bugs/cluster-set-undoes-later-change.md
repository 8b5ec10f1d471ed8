# cluster-set-undoes-later-change

Status: fixed.

**Found by** reading, in the independent test of the operators' tools, by a model. The test below then showed it.

**How it showed.** A `cluster set` was applied, and its node was slow to hear so. Another operator set the same setting back, and was answered. The first node then applied its value a second time.

**Cause.** A node proposed its change again for as long as the settings did not show it, without asking whether that was because its proposal had lost or because it had been undone.

**Fix.** A proposal names the version of the rules that it changes. If there has been one version since, and it is not ours, ours has lost and is made again. After two or more that cannot be told,
so unless the settings are as asked, the command fails and says that others have changed them.

**Cost.** Three changes of the settings at the same moment may make one of them fail.

**Test.** `TestAChangeOfTheRulesIsNotMadeAgainOverALaterOne` in `internal/node`.
