# chunked-upload-reserves-limit

Status: fixed.

**Found by** an independent test, by a model, which listed it as a lead.

**How it showed.** With `--memory 512MiB`, 7 of 20 chunked uploads of 70 KB that paused for 1.5 s were cut off, though all of them together held under 3 MB.

**Cause.** A body of unknown length was charged for its whole limit, 4 or 16 MiB, once it passed 64 KiB. Eight such PUTs used up the memory for large bodies, the others waited,
and an upload that does not move while others wait is cut off.

**Fix.** Up to 1 MiB such a body is charged for the size that it has reached, if there is room at once. Otherwise it waits for room for its whole limit, as before, and meanwhile
what it has is charged to the room for requests. Charging by size all the way was rejected: uploads that each waited for a little more could fill the memory with none able to finish.

**Siblings, also fixed.**

- An upload that took 3.8 s to reach the point where it asks for memory was out of time there, and got 429 if it had to wait at all. Its clock now starts again at that point.
- Go's reader of chunks returns only when the buffer is full or the chunk has ended. So a client that sent one long chunk at a steady 160 KiB/s seemed to stand still, and was cut off.
  This made the first fix's own test fail in most runs. A read now ends at the next 128 KiB. My first guess at the cause was wrong: it was the next point.
- A transfer was cut off after 0.1 s if more memory was held than there is, and a request that was only asking counted as holding for an instant. What has been granted is now counted by itself. This was read, and not seen.
- The first fix let an upload wait for memory while it was being watched, so its own wait would have counted as its client's pause. The watch now stops for that time.

**Cost.** Under overload, up to 1 MiB of a chunked upload is read before it is refused, where that was 64 KiB.

**Tests.** `TestAChunkedUploadIsNotChargedForWhatItMightHaveSent` and `TestLargeChunkedUploadsTakeTurnsAndAllFinish` in `internal/server/httpapi`.
