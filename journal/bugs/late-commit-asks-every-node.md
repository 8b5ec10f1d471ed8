# late-commit-asks-every-node

Status: fixed.

**Found by** the independent review of large clusters, by a model.

**How it showed.** A commit with a new key had its body come 0.7 s after its head. It cost 51 more messages among 12 nodes, and 342 among 48. `roll_calls_total{asked="all"}` stayed at 0 among 48.

**Cause.** A node tells all others of a commit that has waited 250 ms, and each flags it. The commit then finds its own flag at other nodes, and asks them all. The metric counts only its first choice. This feeds [large-cluster-collapses](large-cluster-collapses.md).

**Fix.** [The register](../register.md). A copy is told to the members only, and withdrawn. Their flags name its witness, so they are no news to the commit itself.

**Tests.** `TestSlowUploadThatIsNoRetryAsksFewNodes` and `TestCopyIsToldToAFewAndWithdrawn` in `internal/node`, and `TestACommitCostsTheSameAmongManyNodes` in `internal/verify/sim`.
