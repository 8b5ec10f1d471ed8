# vouched-founder-never-forms

Status: fixed.

**Found by** the independent test of the fixes for hosts, by a model.

**How it showed.** Node 0 lost its data within 0.3 s of the founding, which is sooner than in [wiped-founder-never-forms](wiped-founder-never-forms.md). Its status asked for a vouch. That succeeded, and the cluster never had a leader.

**Cause.** Node 0 was still the only voter. It resumed its seat with an empty log, which names no voters, and no leader could send it one.

**Attempt.** In `cee2b1f2` the founder began the log again on that vouch, from the latest map that its peers knew, at a later index and term than any of them had. The cluster then formed.
But its peers' word that it had never formed could be out of date, and [the new log then erased the real one](log-begun-again-erases-real-log.md). A new cluster that does not form loses nothing, so that was undone.

**A first step.** That vouch is refused, since it cannot work. The status no longer asks for it, and says what does work: start the other nodes if the cluster has ever served, and otherwise start afresh.
The founder cannot choose between those. A cluster that never formed, and one that formed among nodes which are now down, can leave it the same empty disk and the same replies.

**Fix.** There is no longer a single voter: [all first members found the cluster together](../founding-together.md). The refusal remains for a cluster with one replica.

**Test.** `TestAClusterFormsThoughAnyFirstMemberIsEmptiedAtAnyMoment` in `internal/node`. It replaces the test that followed the advice to start afresh.
