# trimmed-history-rejects-parallel-commit

Status: fixed. A stated limit remains.

**Found by** the simulation, in one of a thousand seeds. The run had no faults, so it was checked strictly, and its history had a budget of one byte.

**How it showed.** A session sent two commits at once. One appended to a shard, and the other took 2.7 s to upload. The slow one's rejection named that shard, against rule 12.

**Cause.** A replica learns that only the session's own commits have moved a shard by walking back through its history. Past the budget, a replaced version is kept for only 2 s.
The walk then found no version from before the commit's arrival, and took the side that rejects. The manual said that only diffs and operators read old versions.

**Fix.** Each replica keeps a lineage in memory: for its partition's last 1,024 writes, who made each and which version it replaced. The walk goes on there when the history ends.

| option | why not |
|---|---|
| Keep every version for as long as an upload may last. | The disk would hold that much of all writes, whatever the budget. |
| Store the replaced version in each revision. | It changes the format, and fails once two of the session's writes have been trimmed. |
| Note the authors while trimming. | It costs a read of the database for each revision. |

**What is left.** The commit is still rejected if the writes have left both the history and the lineage, which a restart or a move empties. The read of a part needs the old text, so the lineage does not help it. The manual lists both.

**Cost.** 48 KiB a partition, and one hash of a name for each write. Its time was not measured.

**Test.** `TestTrimmingTheHistoryHidesNoParallelCommit` in `internal/replica`, which failed before.
