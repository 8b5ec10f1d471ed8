# resetting-logger-rejected-for-ever

Status: open.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** In scope `commit`, an agent closed every connection with a reset, and began each attempt by committing a line of a log. Its real commit got `unread_target` 20 times of 20. `6f358d0` accepts it, since it took no answer back.

**Cause.** A fetch that was taken back spares the next one through a mark on its record ([resetting-client-out-of-phase](resetting-client-out-of-phase.md)). The accepted log line retires that record, so each attempt is a first offence.
By reading, a launcher that resets the session or takes a new name after each rejection does the same.

**The two histories.** In each, the session has no memory, fetches a shard, resets the connection, and writes the shard.
1. The client read the whole answer, and always closes so.
2. The client dropped the answer, and writes over text that it never saw.

The second is refused. The first gets through if it fetches again with nothing in between.

**What is left to try.** Keep the suspected subjects beyond a memory's end, say as 64 bits of their hashes, until an accept rests on a spared fetch. That ends this case and the launcher's reset, and cannot help a new name.
It has a price on the worse side: after one real drop, a later memory's first drop of that shard would stand. It has not been built.

**Test.** `TestClientThatAlwaysResetsGetsThroughThoughItLogsEachAttempt` in `internal/core/session`, which is expected to fail.
