# rebuild-never-ends

Status: fixed.

**Found by** a study of old clusters, by a model.

**How it showed.** With partitions and the log's budget scaled down, a wiped node copied 1,178 MB in 45 s of load and held no partition. It recovered only once the load stopped.
By estimate, a cluster with the default budget would have got there after 12 days at the peak.

**Cause.** Past its budget the log is cut behind a majority, whatever is being copied. A copy that had taken longer than the log lasted started over, and logged that only at debug level.

**Fix.** A copy takes its large files before its checkpoint, and keeps its partition's events itself from then on. [Rebuilds](../rebuilds.md) has the choices.

**Test.** `TestARebuildEndsThoughEachCopyOutlastsTheLog` in `internal/node`, which ends with no partition if the spool is given no room.
