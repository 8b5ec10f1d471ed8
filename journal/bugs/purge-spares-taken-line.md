# purge-spares-taken-line

Status: open.

**Found by** a search of three real nodes' directories for secrets, after their shards had been purged and the nodes had wiped themselves.

**How it shows.** A shard under `--parts` has a secret in a line, and a session takes that line. After `rm --purge`, every node's database still has the line.
`why` prints it, for the session and for its later commits. A repeat of the take with the same key gives it to that session again.

**Cause.** The read of a line is named by that line's text. So the text lies with the session's reads, the key's outcome and the record of commits, which are in the session's partition. A purge reaches only the shard's.

**Fix.** None. The command and the manual now name these places. A read would have to name its line by a keyed hash, and a replay would have to find the line in the take's version.

**What is left.** The line goes once the session has been reset or pruned, `--key-retention` has passed, and the record has dropped those commits. No wipe follows that.

**Test.** `TestAPurgeErasesALineThatWasTaken` in `cmd/readgate`.
