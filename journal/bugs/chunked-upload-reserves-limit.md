# chunked-upload-reserves-limit

Status: fixed.

**Found by** an independent test, by a model, which listed it as a lead.

**How it showed.** With `--memory 512MiB`, 7 of 20 chunked uploads of 70 KB that paused for 1.5 s were cut off, though all of them together held under 3 MB.

**Cause.** A body of unknown length was charged for its whole limit, 4 or 16 MiB, once it passed 64 KiB. Eight such PUTs used up the memory for large bodies, the others waited,
and an upload that does not move while others wait is cut off.

**Fix.** Up to 1 MiB such a body is charged for the size that it has reached, if there is room at once. Otherwise it waits for room for its whole limit, as before, and meanwhile
what it has is charged to the room for requests. Charging by size all the way was rejected: uploads that each waited for a little more could fill the memory with none able to finish.

**A sibling, also fixed.** An upload that took 3.8 s to reach the point where it asks for memory was out of time there, and got 429 if it had to wait at all. Its clock now starts again at that point.

**Cost.** Under overload, up to 1 MiB of a chunked upload is read before it is refused, where that was 64 KiB.

**Tests.** `TestAChunkedUploadIsNotChargedForWhatItMightHaveSent` and `TestLargeChunkedUploadsTakeTurnsAndAllFinish` in `internal/server/httpapi`.
