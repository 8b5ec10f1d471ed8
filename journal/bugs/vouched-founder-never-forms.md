# vouched-founder-never-forms

Status: narrowed, still open.

**Found by** the independent test of the fixes for hosts, by a model.

**How it showed.** Node 0 lost its data within 0.3 s of the founding, which is sooner than in [wiped-founder-never-forms](wiped-founder-never-forms.md). Its status asked for a vouch. That succeeded, and the cluster never had a leader.

**Cause.** Node 0 was still the only voter. It resumed its seat with an empty log, which names no voters, and no leader could send it one.

**Attempt.** In `cee2b1f2` the founder began the log again on that vouch, from the latest map that its peers knew, at a later index and term than any of them had. The cluster then formed.
But its peers' word that it had never formed could be out of date, and [the new log then erased the real one](log-begun-again-erases-real-log.md). A new cluster that does not form loses nothing, so that was undone.

**What is fixed.** That vouch is now refused, since it cannot work. The status no longer asks for it, and says what does work: start the other nodes if the cluster has ever served, and otherwise start afresh.
The founder cannot choose between those. A cluster that never formed, and one that formed among nodes which are now down, can leave it the same empty disk and the same replies.

**Left to try.** The attempt above, if a node that knows its cluster has formed takes no voters from one that does not. Founding again at index 1 is no way: nodes that hold entries of the lost log would take the new one for a second history.

**Test.** `TestAClusterFormsThoughItsFounderIsEmptiedAsTheOnlyVoter` in `internal/node` follows the advice, which failed before. It is marked as expected to fail for the need to start afresh.
