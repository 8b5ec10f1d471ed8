# retry-outruns-a-partial-return

Status: fixed. It was in no release.

**Found by** a model that compared the builds before and after [marks](../marks.md#a-second-tester) on three real nodes.

**How it showed.** A node was paused with a commit's first copy in its socket, and was also cut off from the leader. It resumed, and told the third node. The retry reached the leader 30 ms after the resumption.
It overwrote its session's later write, or wrote blindly, in 6 of 18 tries. The build before marks rejected all. A retry that rests on a forgiven read is still rejected.

**Cause.** The tally says that no node hears the absent one, so the commit asks only that. The third node's news needs a mark and a tally, which take up to about 75 ms.

**Fix.** No cure both asks nobody else and keeps every verdict. We took the first of these, since a wrong accept is worse than a cost that release 8 also has. It took the list of unheard nodes out of the marks again.

| option | cost |
|---|---|
| Ask all nodes whenever one does not answer. | One dead node brings back the call to all, and a large cluster nearly always has one. |
| Have each node pass on at once what it hears from a node that it has reported absent. | After a partition all of them would send that node's whole backlog to all. |

Later the leader's [canvass](../canvass.md) took the place of that call to all, with the same verdicts.

**Test.** `TestCopyOfANodeThatIsJustBackForOnlySomeRejects` in `internal/node`.
