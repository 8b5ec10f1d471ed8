# repeated-move-advises-deleting-only-copy

Status: fixed.

**Found by** the independent test of clients and tokens, by a model.

**How it showed.** A model repeated a `move` with no key, whose answer had been lost. It was told that the target exists, and to delete that first. It did, and the text was under neither name.

**Cause.** The target's condition is tested before the source is found to be gone, and every such refusal had the same advice.

**Fix.** The refusal no longer advises a delete. It says that the target may be the shard that was moved.

**Not built.** Reporting the absent source first would change the order of the judge's refusals for every copy.

**Test.** `TestMCPMovesAndInserts` in `internal/server/httpapi`.
