# one-rejection-takes-a-gigabyte

Status: fixed.

**Found by** the independent test of the clients, by a model.

**How it showed.** One `stale_read` on an undeclared shard of 4 MB, with a digit on each line, took a node with `--memory 512MiB` to 952 MiB.

**Cause.** For the dashboard's advice, a sampled loss is merged again under each kind of declaration. That parsed texts of any size.

**Fix.** [The limits on a parsed text](one-merge-takes-without-bound.md) hold there too. In one run each, that node peaked at 330 MiB, and one with `--memory 256MiB` and a CSV at 165 in place of 384.

**What remains.** The sample still keeps two maps with an entry for each line (`piecesOf` in `internal/server/waste`), and nothing charges for those. So that shard can still pass a budget of 256 MiB.
The node used 6 to 8 s of CPU in the minute after the rejection. To leave out samples of very many lines was not tried.

**Test.** `TestATextPastTheLimitsIsNotParsed` in `internal/gateway/merge`.
