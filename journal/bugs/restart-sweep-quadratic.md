# restart-sweep-quadratic

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** One shard of 4 KB had 40,000 kept versions, a third of the default history. After a plain rolling restart every node used a whole core, and the shard's writer made 20 commits a second.
By its pace that would have lasted over 15 minutes.

**Cause.** After a start or a move, the sweep asks of every blob whether a revision names it. Each question decoded all the shard's revisions, under the replica's lock, for which the log waits.

**Fix.** The sweep takes its blobs by shard, and looks for all of one shard's in one walk. A walk gives up the lock after every 256 revisions.
That is safe because a blob is deleted only if no commit could newly name it when the walk began. With the fix the same script had the writer at 72 to 78 of its 100 commits a second, on a busy machine, and each node at a quarter of a core.

**Not done.** A walk could stop at revisions that are older than the blobs, going by the dates of the blobs that those name. A mistake there would delete a body, so it goes to the end.
A blob that no commit has named thus still costs one walk of its shard, in the background.

**Siblings.** Blobs that are lost together, as with a damaged file, were looked for one by one in the same way, and now share a walk. The other such scans are in [why-stalls-cluster](why-stalls-cluster.md).

**Cost.** None.

**Test.** `TestManyBlobsOfAShardAreLookedForInOnePass` in `internal/replica` counts the blocks that are read, and failed before. It goes through the search for lost blobs, which is the sweep's too.
