# retry-outruns-a-partial-return

Status: open. It makes [kb7](kb7-retry-after-503.md) wider by the age of a tally, from version 9 on.

**Found by** a model that compared the builds before and after [marks](../marks.md#a-second-tester) on three real nodes.

**How it showed.** A node was paused with a commit's first copy in its socket, and was also cut off from the leader. It resumed, and told the third node. The retry reached the leader 30 ms after the resumption.
It overwrote its session's later write, or wrote blindly, in 6 of 18 tries. The build before marks rejected all. A retry that rests on a forgiven read is still rejected.

**Cause.** The tally says that no node hears the absent one, so the commit asks only that. The third node's news needs a mark and a tally, which take up to about 75 ms.

**Not built.** No cure both asks nobody else and keeps every verdict.

| option | cost |
|---|---|
| Ask all nodes whenever one does not answer. That is `MissesHearsay` without its test of `unheard`. | One dead node brings back the call to all, and a large cluster nearly always has one. |
| Have each node pass on at once what it hears from a node that it has reported absent. | After a partition all of them would send that node's whole backlog to all. |

**Test.** `TestCopyOfANodeThatIsJustBackForOnlySomeRejects` in `internal/node`.
