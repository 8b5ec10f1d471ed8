# other-key-ends-doubt-of-stream

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** A keyed upload broke off, and the session wrote the same shard under another key. The rest of the upload then got 200, and left 200,000 of 300,000 bytes.

**Cause.** `checkWhole` took any request with an unused key for the upload's retry, and ended the doubt.

**Fix.** Such a request leaves a second sighting behind, which casts doubt only on requests with the upload's own key. The simulation's model of streams follows.
Passing over other keys altogether would be simpler, but a program that makes a key for each attempt could then cut a shard short.
An upload without a key has nothing by which to tell its retry from another write, so the first that fits still ends its doubt. Otherwise the program could not write a shorter text for ten minutes.

**Cost.** One more sighting for such an upload.

**Test.** `TestAnotherKeyLeavesTheDoubtOfAStreamForItsOwn` in `internal/server/httpapi`.
