# KB22

Status: open.

**Found by** the project's own measurements of [hot shards](../hot-shards.md).

**How it shows.** Turns save little when writers think for long: 300 writers who think for 20 s made 123 attempts an accept, where the target is 8. In the test, 30 such writers make about 11.
And a writer that has lost eight times with long pauses gets a turn of up to two minutes. If it never commits, the shard's other writers get `not_your_turn` for all that time.

**Cause of the storm.** A node's only lever is when it answers, and every answer is due within 4 s. So a writer is held for at most 6.4 s between two attempts, however long the queue.
One attempt can win in each think time. With N writers who think for T, that leaves about N × T / (T + 6.4 s) attempts for each accept at the usual pace of turns, whatever their order.

**Cause of the sitting.** A turn must last as long as its writer thinks, or a slow thinker among quick ones would never win. A writer that will commit after 80 s and one that never will
have sent the same requests at the same times.

**Tried, and taken out.** With turns of 50 s at most, the test of the sitter passes. But an honest writer that thinks for 80 s beside a quick one then won none of ten attempts, and it does win with two minutes.

**What was only considered.** Refusing a waiting writer's GET would end the storm, but agents take a failed GET as fatal, and a held read is promised to be served.
So no fix is left to try for either case. Neither gives a wrong answer or loses data, and every writer gets through in the end.

**What an operator can do.** Raise `--timeout` if all clients wait that long. Against a sitter, revoke its token or run `readgate cluster set --turns=false`.

**Tests.** `TestSlowThinkersWasteNoMoreAttemptsThanQuickOnes` and `TestAWriterCannotSitOnItsTurn` in `internal/gateway/turns`, both expected to fail.
