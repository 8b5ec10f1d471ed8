# observed-hot-shard-gets-503

Status: narrowed, still open.

**Found by** the project's own measurements of observe mode. It was a part of [KB17](KB17.md), whose fix covers only the counts. A model that compared the promises with the code noticed that; see X11 and XA22 in [contradictions](contradictions.md).

**How it showed.** Observed agents should be no worse off than without Readgate. But one shard took about 140 observed commits a second on six nodes of one machine, and writers who offered it more got 503 at their deadline.
The rate depends on the network. In simulated time, with 10 ms for each message, 300 writers sent one PUT each within 0.6 s. On one shard, 219 to 225 of them were refused in each of 30 runs. With a shard each, none was.

**Cause.** Each write of a shard is made on the one before, and so waits for that one's round. An observed commit that loses the race cannot be rejected, so it waits in line (`queueIfOvertaken` in `internal/gateway`).

**Fix.** Once an observed write is known to rest on a stale read or on none, no later version changes its verdict. So it rides in a convoy, as a blind write does, and a round takes up to 64 of them.
That covers whole writes, appends and edits of up to 64 KiB, and blind adds and takes of lines. Any other write, and one with a condition, still takes a round of its own. Nodes send and store nothing new.

On five nodes of one busy machine, 200 writers sent whole writes, appends and edits to one shard for 15 s. In one run each, 1,230 were accepted before and 6,443 after. Every read had the text that the accepted writes make in their order.

**Cost.** The `current` in a `would_be` may be a few versions older than the one that the write replaced.

**Tests.** `TestObservedWritersOfOneShardAreAllAnsweredInTime` failed before. `TestEachObservedWriteOfABusyShardIsMadeOnTheOneBefore` checks every version's content.

**A bug in the fix.** Its independent test, by a model, found `observed-riders-pass-quota`: a folder with a quota of 100 KiB held 5.2 MiB after 8 s. A whole write was charged for what it added to the version on which it was judged, and then made on a shorter one. Under a folder's quota such a write now takes a round of its own again. `TestObservedWritersOfABusyShardKeepToItsQuota` shows it.

**Narrowed again.** A convoy now calls the judge on each rider's real base, and holds each to the bytes that its quota was charged. So `If-Match: *`, patches, inserts, writes of up to 256 KiB and whole writes under a quota ride too.
[The rates that were measured](../compose.md#more-writes-ride) are two to seven times as high. Of 150 writers with `If-Match: *`, 69 to 74 were refused in simulated time, and now none is.

**What is left.** Writes that take a round of their own can still get 503: larger ones, deletes, copies, those that name a version, and those of a session that has searched.
`TestObservedWritersWithAConditionAreAllAnsweredInTime` in `internal/node` is marked as expected to fail for its writers with `If-None-Match`.
