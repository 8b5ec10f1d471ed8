# tests-race-the-roll

Status: fixed.

**Found by** repeating the tests on a busy machine, by a model. It is a bug of the tests' cluster.

**How it showed.** `TestRetryIsDatedByAFirstCopyThatItsNodeHasNotRead` failed about once in 300 runs, and `TestEachChunkedPostThatWasRefusedForLoadDatesItsRetry` once. A commit with a key got `stale_read` where the test expected an accept.

**Cause.** A node notes the position of its own start in a goroutine, which may run a moment after the node is ready. A test's first commit could be ordered in that moment. The node then took itself for no witness of that commit,
and so judged the session's later commits by its forgiven reads too, as after a restart. That errs on the side that rejects. Any test with a key and a forgiven read of its first commit was exposed.

**Fix.** `nodetest` waits until each node has noted its start. No assertion changed, and nodes behave as before.

**Cost.** None.

**Test.** Those two. With a sleep of 1 ms before the start is noted, they failed 23 and 8 runs of 30 before the change, and none after it.

A second reader, a model, found no test looser for this.
