# purge-spares-taken-line

Status: narrowed, still open for the session that took the line, and for the nodes' files.

**Found by** a search of three real nodes' directories for secrets, after their shards had been purged and the nodes had wiped themselves.

**How it shows.** A shard under `--parts` has a secret in a line, and a session takes that line. After `rm --purge`, every node's database still has the line.
A repeat of the take with the same key gives it to that session again, and the session's rejections and its list of reads name it. `why` and `outdated` printed it too.

**Cause.** The read of a line is named by that line's text. So the text lies with the session's reads, the key's outcome and the record of commits, which are in the session's partition. A purge reaches only the shard's.
The same holds for any text that an agent puts in a question, such as a heading.

**Fix, for the operators' commands.** `why`, `why --commit` and `outdated` show only the kind of a question about a purged version.

| tried on paper, for the rest | why not |
|---|---|
| name a line by its hash | A rejection must name the line, so that its agent can read it again. The text would have to come from the version that was read, which the history may have dropped. |
| send the purge to every partition | Each would have to rewrite sessions, outcomes and the record, all of which are packed in pages, and every gateway its cache of sessions. |
| leave the line out of a replay | A key would have two answers, and the session has been told the line anyway. |

**What is left.** The line goes once the session has been reset or pruned, `--key-retention` has passed, and the record has dropped those commits. No wipe follows that.

**Test.** `TestAPurgeErasesALineThatWasTaken` in `cmd/readgate`.
