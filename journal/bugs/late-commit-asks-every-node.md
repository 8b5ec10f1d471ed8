# late-commit-asks-every-node

Status: open.

**Found by** the independent review of large clusters, by a model.

**How it showed.** A commit with a new key had its body come 0.7 s after its head. It cost 51 more messages among 12 nodes, and 342 among 48. `roll_calls_total{asked="all"}` stayed at 0 among 48.

**Cause.** A node tells all others of a commit that has waited 250 ms, and each flags it. The commit then finds its own flag at other nodes, and asks them all. The metric counts only its first choice. This feeds [large-cluster-collapses](large-cluster-collapses.md).

**Attempts.** The review's prototype kept the flags at the leader, as one more claim of each commit. That took 16 and 21 messages. It is a new design of the roll call, and has not been built in the product.

**Test.** `TestSlowUploadThatIsNoRetryAsksFewNodes` in `internal/node`, which is marked as expected to fail.
