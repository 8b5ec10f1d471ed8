# replay-ends-doubt-of-stream

Status: fixed.

**Found by** the independent test of the fixes to replays, copies and streams, by a model.

**How it showed.** An upload broke off, and an earlier keyed PUT of that shard was replayed. The rest of the upload then got 200, and left 200,000 of 300,000 bytes: 3 of 3 runs.

**Cause.** `checkWhole` took the replay for the rest, and so ended the doubt, although it refused nothing. Before [doubt-outranks-keys-outcome](doubt-outranks-keys-outcome.md) was fixed the shard was cut short too, but the replay got the 400.
A replay with the same length or start ended the doubt as a rewound upload, and a request that got 422 for its key ended it too.

**Fix.** The key is looked up before any doubt is ended. A request whose key is used ends only the doubt of an upload that had the same key, and of which it is a whole copy. So a sighting now has the hash of its key.

**Cost.** A keyed retry that was rewound waits for one barrier and one look-up.

**Test.** `TestAReplayLeavesTheDoubtOfALaterStream` and `TestAReplayEndsTheDoubtOfItsOwnCopy` in `internal/server/httpapi`.

**The simulation.** Its model of streams now allows the 400 after a replay. It is stricter in three other ways. A node must have read some of the other upload. That upload must be under twelve minutes old.
And one that had a final answer counts at another node only if its own has stopped, or after a pause, a cut or a bad network.
