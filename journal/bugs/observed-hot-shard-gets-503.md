# observed-hot-shard-gets-503

Status: open.

**Found by** the project's own measurements of observe mode. It was a part of [KB17](KB17.md), whose fix covers only the counts. A model that compared the promises with the code noticed that; see X11 and XA22 in [contradictions](contradictions.md).

**How it shows.** Observed agents should be no worse off than without Readgate. But one shard takes about 140 observed commits a second on six nodes of one machine, and writers who offer it more get 503 at their deadline.
The rate depends on the network. In simulated time, with 10 ms for each message, 300 writers sent one PUT each within 0.6 s. On one shard, 219 to 225 of them were refused in each of 30 runs. With a shard each, none was.

**Cause.** Each write of a shard is made on the one before, and so waits for that one's round. An observed commit that loses the race cannot be rejected, so it waits in line (`queueIfOvertaken` in `internal/gateway`).

**What is left to try.** Order several observed writes of one shard in one round. No fix has been attempted.

**What a user can do.** Split that shard.

**Test.** `TestObservedWritersOfOneShardAreAllAnsweredInTime` in `internal/node` is marked as expected to fail.
