# replay-ends-doubt-of-stream

Status: open.

**Found by** the independent test of the fixes to replays, copies and streams, by a model.

**How it shows.** An upload breaks off, and an earlier keyed PUT of that shard is replayed. The rest of the upload then gets 200, and leaves 200,000 of 300,000 bytes: 3 of 3 runs.

**Cause.** `checkWhole` takes the replay for the rest, and so ends the doubt, although it refuses nothing. Before [doubt-outranks-keys-outcome](doubt-outranks-keys-outcome.md) was fixed the shard was cut short too, but the replay got the 400. A replay with the same length or start probably ends the doubt through `isRewound`.

**What is left to try.** Let a request whose key is used end no doubt. The simulation's model of streams must then allow the later 400. No fix has been attempted.

**Test.** `TestAReplayLeavesTheDoubtOfALaterStream` in `internal/server/httpapi` is marked as a known bug.
