# pipeline-holds-commits-for-ever

Status: fixed.

**Found by** the independent test of the fourth fix to retries, by a model.

**How it showed.** After one pause of 200 ms, a session that kept 32 GETs pipelined had each keyed commit at that node wait 2 s, for as long as the pipeline stayed full.

**Cause.** A regression of the fix to [pipelined-first-copy-overtaken](pipelined-first-copy-overtaken.md): the connection stayed on the list while any request followed.

**Fix.** It holds commits for 2 s after the backlog at most. The script then showed 0 of 32.

**Cost.** A first copy that takes longer to reach the front of its pipeline is unknown until then.

**Test.** `TestAPipelineHoldsNoCommitLongAfterAStall` in `internal/server/httpapi`, which failed before.
