# s3-move-impossible-in-scope-commit

Status: open.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** In scope `commit`, `aws s3 mv` made its copy and got `UnreadTarget` for its delete, however often the agent did as the error said.

**Cause.** The accepted copy retires the read of its source (rule 8), and a delete needs one (rule 6).

**Fix.** None of the cause. The delete is byte for byte that of an agent which has forgotten all and deletes blindly, and the rules must reject that. Keeping the source's read would make it count against the agent's next task. The error now says to get the object and delete it, and not to repeat the move, which gets through.

**Cost.** A move by S3 takes two more commands in that scope.

**Test.** `TestAMoveByS3InScopeCommit` in `internal/server/httpapi`.
