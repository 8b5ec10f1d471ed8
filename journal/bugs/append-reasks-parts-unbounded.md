# append-reasks-parts-unbounded

Status: fixed.

**Found by** the independent test of reads, by a model. The siblings are from the review of the design, also by a model, and from reading.

**How it showed.** A session read thousands of `lines=` parts of a tiny shard, and appended 3.9 MB that they all matched. The node worked for up to 38 s, and answered 503.

**Cause.** Rule 5 asks each question again of the write's result. Only the questions about the base had a budget.

**Fix.** Those about the results have one of the same size, are charged, and stop at the deadline. A part that is not asked keeps its old answer, so the next commit finds it stale, and a fetch of the shard clears that.
A 413 would have refused a write that is sound.

| sibling | now |
|---|---|
| An edit in parts searched overlapping parts, and asked their questions of what it had added, under a limit for each shard alone. | Both count toward the commit's 1 GiB, and are charged. |
| Short lines cost up to ten times what their bytes were counted for. | Work goes by lines where that is more. |
| `TookIn` compared two whole versions for each part, and `excuseParallel` hashed every edit for each. | The first is paid from the commit's budget, and permits no edit beyond it. The second compares. |
| An edit whose passage had 256 places in the original searched all of the text, whatever had been charged. | 413 after 1 GiB in one shard. |
| A convoy asked a rider's questions of a shard that had grown since the rider was judged. | That rider goes by itself. |
| A take looked for a free name past its deadline. | It stops there. If so many new names are in use that it cannot try them in time, it still gets 503 and not `name_in_use`. |

**Cost.** One needless rejection after a write whose result is too much to ask about. A commit affords fewer parts of shards whose lines are very short.

**Tests.** `TestAWriteAsksNoMoreOfItsResultThanItCanAfford`, whose append allocated 4 GB before, `TestShortLinesCountForTheWorkThatTheyTake` and `TestATakeStopsLookingForAFreeNameAtItsDeadline` in `internal/gateway`.
`TestEditsThatDefeatTheIndexAreBounded` in `internal/gateway/edit`. The bounds on `TookIn` and on a convoy have no test of their own.
