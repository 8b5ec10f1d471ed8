# tests-that-fail-by-chance

Status: fixed. That is, for the failures that were found.

**Found by** a model's review of the tests, which listed fixed sleeps, ports that were probed and released, and counts for the whole process. It also named two checks that had been eased.

**How it was looked for.** The tests that run on the real clock, in `internal/server`, `internal/net`, `internal/cli`, the swarm and `cmd/readgate`, were repeated on two to four cores of a very busy machine,
with and without `-race`: about 45 runs for `httpapi`, and 15 for `cmd/readgate`. Then `httpapi`'s were run some 6,000 times singly while their process was paused for 50 to 150 ms, every few milliseconds.
The fault tests on real processes were not repeated in this way.

| what | cause | change |
|---|---|---|
| `TestParallelCommitsOfASessionDoNotRejectEachOther` failed once under load, and about one run in 30 with pauses | A node that stalls is in doubt of when a commit arrived, and rejects it with `unread_target`, as [the guarantees](../../docs/guarantees.md#needless-rejections) allow. The test demanded 200 on the real clock. | The same requests and assertions, on the fake clock. It passed 200 runs of 200. |
| `TestLargeChunkedUploadsTakeTurnsAndAllFinish` failed in most runs | A bug in the product: chunked-upload-reserves-limit. | The product is fixed. |
| `TestFetchThatWasAnsweredAllowsAWriteAfterAllAreKilledAtOnce` failed 2 times in 18 | It was marked as always showing KB16, but word of the fetch sometimes gets out before the kill. | It is marked as showing by chance, and still demands that the agent gets through. |
| `cmd/readgate`'s ports, never seen to fail | Two clusters could draw the same ports while one was down. | They are held until the test ends, by the fault tests' code, which is now `internal/verify/ports`. |
| `TestProxyPassesOnAHangUp`, never seen to fail | It gave the proxy one second to hang up. | It waits for the hang-up, and also demands that this comes before the node's answer. |

The other sleeps that were read either wait for a condition, are on the fake clock, or only set the scene, so that a slow machine makes their test show less and cannot fail it.
The one count of goroutines allows 500 to spare. The counts of allocations are averages that are rounded down, so stray ones do not reach 1; the one that did fail is KB28.

**`f526766` was not as strict as before.** It let the swarm's agents keep their connections after a 429, where the floods' targets had been set for agents that move to the next node. The harder habit is back,
as `move_after_429`, and `bench/overload` runs each flood both ways. Only `small-edits-moving` was run, once, on the busy machine: 93% of capacity, and refusals at a p99 of 62 ms.

**`7919b32` was not as strict as before.** It split the soak's row on files in two, and gave each the whole 5%. It also judged one by a mean, which a late leak hardly moves. They now share the 5%, and the last three
samples count by themselves. `TestEachKindOfGrowthFailsItsOwnFinding` has a case for each. A single high sample of files that no metric counts still passes, since that was shown to be a table that is being written.
The soak was not run for this change.
