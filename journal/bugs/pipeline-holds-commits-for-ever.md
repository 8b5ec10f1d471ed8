# pipeline-holds-commits-for-ever

Status: fixed.

**Found by** the independent test of the fourth fix to retries, by a model.

**How it showed.** After one pause of 200 ms, a session that kept 32 GETs pipelined had each keyed commit at that node wait 2 s, for as long as the pipeline stayed full.

**Cause.** A regression of the fix to [pipelined-first-copy-overtaken](pipelined-first-copy-overtaken.md): the connection stayed on the list while any request followed.

**Fix.** It holds commits for 2 s after the backlog at most. A commit that comes within those can still wait 2 s, so the script showed 0 slow commits of 32 in one run, and 1 of 29 in another.

**Cost.** A first copy that takes longer to reach the front of its pipeline is unknown until then.

**Test.** `TestAPipelineHoldsNoCommitLongAfterAStall` in `internal/server/httpapi`, which failed before.
