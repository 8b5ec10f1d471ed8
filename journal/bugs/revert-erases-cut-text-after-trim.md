# revert-erases-cut-text-after-trim

Status: open.

**Found by** the second independent test of the fixes to S3 tools, access and reverts, by a model.

**How it showed.** A session cut a line before `--since`, and pasted it in another shard after. Once the version that had the line was trimmed, `revert --session` deleted the only copy. `d6ae0848` does so too.

**Cause.** What the session replaced before `--since` is found in the source's history, which no longer has it.

**Why it is open.** The record of commits could name that version as a source that cannot be compared. That was weighed, and not built. Nearly every session that outlives the history has replaced such a version, so its reverts would leave everything, whatever `--since` says.
Left to try: hold only for a cut whose session has not been reset since, and let the operator overrule that.

**Test.** `TestARevertKeepsTextThatWasCutBeforeTheHistoryBegins` in `cmd/readgate`.
