# purge-spares-taken-line

Status: fixed.

**Found by** a search of three real nodes' directories for secrets, after their shards had been purged and the nodes had wiped themselves.

**How it shows.** A shard under `--parts` has a secret in a line, and a session takes that line. After `rm --purge`, every node's database still has the line.
A repeat of the take with the same key gives it to that session again, and the session's rejections and its list of reads name it. `why` and `outdated` printed it too.

**Cause.** The read of a line is named by that line's text. So the text lies with the session's reads, the key's outcome and the record of commits, which are in the session's partition. A purge reaches only the shard's.
The same holds for any text that an agent puts in a question, such as a heading.

So it did for a merging session's own changes. No wipe followed when any of those expired.

**A first fix** had `why`, `why --commit` and `outdated` show only the kind of a question about a purged version. Three ways to do the rest were weighed on paper, and dropped.

**Fix.** One of those, to send the purge to every partition, has now been built: see [redaction](../redaction.md). It waits for version 10, and the end of the upgrade redacts for earlier purges.

**Tests.** `TestAPurgeErasesALineThatWasTaken` in `cmd/readgate`. In `internal/node`, `TestAPurgeRedactsSessionsAndOutcomesAndChangesNoVerdict`, `TestAPurgeRedactsWhatASessionHasMerged`,
`TestTheEndOfAnUpgradeRedactsForEarlierPurges`, and `TestNoFileHasAPurgedTextAfterARandomHistory`, which searches all files of all nodes.
`TestARedactionLeavesNoTextEndsNoReadAndIsTheSameOnEveryReplica` in `internal/core/session`. The simulation puts a secret in a question.
