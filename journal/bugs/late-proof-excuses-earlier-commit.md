# late-proof-excuses-earlier-commit

Status: fixed.

**Found by** the independent check of a record against the promises, by a model.

**How it showed.** A rejected session fetched the shard again, and the network lost the answer. The session began to upload its old plan. The answer came 715 ms later, in a retransmission, and the client read it and closed.
The upload then ended, and the stale commit was accepted, against rule 11. It happened once in 245,000 requests.

**Cause.** A fetch is dated by when its answer was written. A node gave up on an answer that was not acknowledged within half a second, unless the answer needed proof. For those it waited for the close, however late.
But a close shows only that the client has the answer now, and not that it had it before the commit's first byte.

**Fix.** The exception is gone. Any answer that is still being lost after half a second is taken back, as the guarantees' table of needless rejections already said.

**Not chosen.** Dating the fetch by its proof would reject every client whose proof is its next commit.

**What is left.** An answer that the network delays by less than half a second counts from when it was written.

**Test.** `TestAnswerThatNeedsProofIsTakenBackWhileTheNetworkLosesIt` in `internal/server/httpapi`.
