# record-queries-swamp-slow-nodes

Status: fixed.

**Found by** the independent check of the promises, by a model.

**How it showed.** Seven nodes on starved cores were not ready a minute after an outage had ended. Queries of the record of commits were a few percent of the requests, and took over a third of the nodes' CPU. One node had 3,700 calls for them under way.

**Cause.** A query first asks a few nodes that hold all partitions between them. If one is slow, it asks for each of that node's partitions singly. So each query cost a hundred times more just when nodes were slow, which kept them slow. Admission bounds the listings that do this, but nothing bounded these queries.

**Fix.** On each node, only two queries at a time ask single partitions. The others wait, and then first try the few nodes again.

**Test.** `TestQuestionsThatMeetASlowMomentDoNotAllAskEachPartition` in `internal/replica`.

**After.** In one run on each side, asking took 28% of the nodes' CPU before and 5% after, and the cluster was ready after 23 s. The later build also [spares lagging replicas](../../internal/replica/route/ration.go), and the cores were shared, so this is not the fix's gain alone.
