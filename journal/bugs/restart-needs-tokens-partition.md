# restart-needs-tokens-partition

Status: fixed.

**Found by** the independent test of large clusters, by a model.

**How it showed.** Three of twelve nodes were down, with all replicas of the table of tokens. The others served the other partitions. One that restarted then answered every request with 503, and passed `/routez`: 3 runs of 3. After an election all nodes did so, in one run.

**Cause.** A node confirms its copy of the table without a replica only while the leader's window of writes reaches back to that copy. A node that has restarted does not know as of which position its file was current, and a new leader starts new windows.

**Fix.** It has four parts.

- Every member notes the last committed write of the table and of the S3 signers, in a `sequencer.Watch`. That is in Raft's snapshot, so it outlasts elections and restarts. The leader uses it where the window does not reach.
- A node holds a copy of each shard, with a position at which that was current, and first asks the leader to confirm it. `tokens.json.positions` has those positions, under a hash that covers the contents too.
- If the leader confirms no copy and no replica answers, the node asks up to 16 peers for a later one, which the leader must confirm too. That serves a node that was away for a revocation, or is new.
- A node that needs tokens and still has no table has the reason `no_tokens`. It fails `/readyz`, and `/routez` unless most nodes share that.

| option that lost, by reasoning | why |
|---|---|
| Trust the file | A token that was revoked while the node was away would work again. |
| Only fail `/routez` | After an election all nodes would. |
| The table's version in the map | A commit and a change of the map are not one step. |

**Cost.** Fetching a table that has changed takes one more round. Each member searches each entry's list of writes for two tags. A node that serves S3 keeps the sealed signers in a file, as those that issue tokens did.
The snapshot's part, the files and the question to peers wait for `finalize`.

**What is left.** A node turns to its peers only after a fetch has failed, so its first request may get 503. If no node that is up has the current copy, all need a replica: that is likelier for the signers, which only nodes that serve S3 fetch.

**A sibling.** `cluster status` began with "Serving" in this state, since a node says `partitions_down` only once the log is over its budget. It now goes by which nodes answer, and says "Only partly serving".

**Tests.** `TestANodeThatRestartsChecksTokensWhileTheirPartitionIsDown`, `TestANodeThatMissedARevocationGetsTheTableFromAPeerOrServesNobody` and `TestAnOldTableDoesNotPassByALaterOnesPositions` in `internal/server/access`,
`TestAWatchTellsOnlyWhatItHasSeen` in `internal/core/sequencer`, and `TestASnapshotHasTheWatchOnlyFromVersion10` in `internal/consensus`. For the status, `TestTheStatusSaysThatPartitionsAreDownBeforeAnyNodeDoes` in `cmd/readgate`.
