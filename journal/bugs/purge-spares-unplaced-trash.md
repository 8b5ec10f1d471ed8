# purge-spares-unplaced-trash

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** Agents kept appending to a shard with a password. `rm` succeeded, and then `rm --purge`. When the status was clean, all three nodes still had the password in a file of blobs: 4 runs of 4.

**Cause.** `rm` stores the content for the trash before its commit is placed, and a try that loses a race leaves that blob behind. It is filed under an entry that never comes to exist. The wipe knew a blob only by its own shard.

**Fix.** A blob that may have another shard's text is marked so in its ID, as the trash's already were. A wipe suspects each such blob that no version names: it waits for the sweep, and rewrites the file.

**Siblings.** A `copy` that was staged and not placed, and the names of a long rejection, are now marked too. A gateway that has yet to hear of the purge can stage what it has cached, so blobs are suspected that were born up to 30 s later.
One of those that arrives after a node has begun its wipe, or ended it, makes it begin again.

**What lost.** To suspect every blob that has been deleted needs no mark, but would rewrite nearly all files of blobs for each purge. To refuse a late blob would fail a commit that has waited long for its turn.

**Cost.** A wipe that meets such a blob waits up to 90 s for the sweep. A copy that a node of release 9 stages has no mark.

**Test.** `TestAPurgeFindsBlobsWhoseCommitsWereNeverPlaced` in `internal/node`.
