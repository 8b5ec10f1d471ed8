# restart-needs-tokens-partition

Status: open.

**Found by** the independent test of large clusters, by a model.

**How it shows.** Three of twelve nodes were down, with all replicas of the table of tokens. The others served the other partitions. One that restarted then answered every request with 503, and passed `/routez`: 3 runs of 3. After an election all nodes did so, in one run.

**Cause.** A node confirms its copy of the table without a replica only while the leader's window of writes reaches back to that copy. A node that has restarted does not know as of which position its file was current, and a new leader starts new windows.

**No fix has been built.** These were weighed:

| option | what it needs |
|---|---|
| Keep the table's version in the state that members derive from the log | A change of that state and its snapshots, and so a new version. Any copy could then be confirmed. It is the likeliest fix. |
| Trust the file | Nothing, but a token that was revoked while the node was away would work again. |
| Fail `/routez` while a node has no usable table | It would move agents off one such node. After an election all would fail, and balancers would then have none. |

**A sibling that is fixed.** `cluster status` began with "Serving" in this state, since a node says `partitions_down` only once the log is over its budget. It now goes by which nodes answer, and says "Only partly serving".

**Tests.** `TestANodeThatRestartsChecksTokensWhileTheirPartitionIsDown` in `internal/node`, expected to fail. For the status, `TestTheStatusSaysThatPartitionsAreDownBeforeAnyNodeDoes` in `cmd/readgate`.
