# second-refusal-forgives-retry

Status: fixed.

**Found by** the independent test of the core's rules, by a model.

**How it showed.** An add got 422, which is a read. The shard changed, the agent sent a plan to a node that was then lost, and its add got another 422. The retry was accepted, 6 times of 6.

**Cause.** Only a fetch kept what it replaced as a [forgiven read](../roll-call.md#widened). A refusal or an outcome just ended the older fact. If the answer was the same, the new record also seemed younger than a restart.

**Fix.** [Every read ends in one place](../endings.md). A fact that the new answer does not show again is forgiven, and one that it does passes its age on. After a rejection, repeating the refused operation ends it, as a fetch does. It waits for `finalize`. The script shows 0 of 6.

**Tried, or not built.** At first only the same subject ended a named fact. The table of tests then found an agent that never got through: its add had gone from 422 to `out_of_bounds`, which is another subject of the shard.

**Siblings.** A 412, a wrong `version`, `unread_target`, `out_of_bounds`, `nothing_to_take`, a take's `name_in_use`, and a page that shows one version again.

**Cost.** The session cannot tell whether a folder has changed between two empty takes, so an idle poller always has one forgiven read. It rejects only if the folder did change. While a node is away, or after a restart and until its next accept, each poll takes another look at its session. We did not measure that.

**Test.** `TestNoEndOfAReadLetsAStaleRetryPass` in `internal/node`. Seeds find the plant `answer-forgives-nothing`.
