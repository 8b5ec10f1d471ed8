# observed-append-permits-overwrite

Status: fixed.

**Found by** the independent test of the read rules, by a model.

**How it showed.** In observe mode Bob appended to a shard that Ann had changed since he read it. Enforcement was then switched on, and his PUT of that shard got 200 and wiped out her work.

**Cause.** Rule 5 turned every accepted write into a fetch of its result. That is true only if the write was made on text that the session had seen.

**Fix.** An observed append or edit of a stale or unread shard leaves the session's reads of it as they were. Whether a target is unread is now worked out also when some other read is stale, which outranks it only in the report.

**Siblings.** An observed PUT or delete sets the whole content, so the session does know the result. Scope `commit` has no rule 5. An enforced append on a parallel commit's text (rule 12) is made on the session's own work.

**Cost.** Such an agent goes on being reported as stale until it fetches the shard, which is what enforcement would do. Sessions that `6f358d0` observed keep the reads that it gave them: reset them before enforcing.

**Test.** The end of `internal/gateway/testdata/observe-mode.txt`.
