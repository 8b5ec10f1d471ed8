# KB22

Status: narrowed, still open.

**Found by** the project's own measurements of [hot shards](../hot-shards.md).

**How it showed.** Turns saved little when writers thought for long: 300 writers who think for 20 s made 123 attempts an accept, where the target is 8. In the test, 30 such writers made about 11.
And a writer that had lost eight times with long pauses got a turn of up to two minutes. If it never committed, the shard's other writers got `not_your_turn` for all that time.

**Cause of the storm.** A node's only lever is when it answers, and every answer was due within 4 s. So a writer was held for at most 6.4 s between two attempts, however long the queue.

**Cause of the sitting.** A turn must last as long as its writer thinks. A writer that will commit after 80 s and one that never will have sent the same requests at the same times.
A plain limit of 50 s had been tried, and starved an honest writer that thinks for 80 s.

**Fixed in part.** With [`--patience`](../patience.md), holds last as long as clients wait. At 30 s the test's writers make 5.3 attempts an accept.
A writer's first turn alone lasts 50 s at most, and only one that overran it and then committed gets longer. After a turn that ran out, the shard is not reserved for twice as long.

A slow writer of the whole shard also starved among frequent writes that need no read, since those were held for a bounded time and then went ahead. It now gets a [firm turn](../patience.md#firm-turns).

**What remains** is a limit of the idea: with no patience declared, the same 30 writers make 10.1 attempts an accept.
The contract has every request answered within 4 s, and never lets a held read be refused. So a writer who thinks for 5 s on average makes an attempt every 13 s at least, and 300 of them make 23 a second.
No two accepts can be closer than the shortest think time, 2.5 s. That is 58 attempts an accept for any server, where we have 79.

**Tests.** `TestSlowThinkersWasteNoMoreAttemptsThanQuickOnes` is an expected failure. The fixed part has `TestPatientSlowThinkersWasteNoMoreAttemptsThanQuickOnes`, `TestASlowWriterOfTheWholeGetsThroughAmongLightWrites` and those in `sitter_test.go`, in `internal/gateway/turns`.
