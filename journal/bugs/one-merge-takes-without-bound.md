# one-merge-takes-without-bound

Status: fixed.

**Found by** the independent test of the clients, by a model.

**How it showed.** A merge of 60 KB of `numbers`, nested 9,990 deep, had no answer after 33 s of CPU. Three PUTs of a list of a million short lines took a node with `--memory 256MiB` to 833 MiB.

**Cause.** The audit compared whole values at each level. And a text was charged by its bytes, but takes about 100 for each line or item.

**Fix.** A text of over 100,000 lines or items, or 64 levels, is not parsed. Lines are still appended to such a log, and otherwise it is judged by its version. It does not count as a text with no entries:
the guard against losing most of it goes by its lines, a PUT that may be from an earlier text is refused, and its writer's own entries are lost.
The cache of texts and the charge for work count a short line as 25 bytes. The audit takes each value once. The script's PUTs take 0.1 s, and peak at 131 MiB.

**Siblings.** A sweep of ten odd shapes at the limit, on a busy machine, found two more. 50,000 lines with the stamp's label took 2.5 to 6 s, so a text with over 5,000 now has no stamp.
An entry with 400,000 ids took up to 10 s, since they were looked for again at each step. A text now keeps those of its long entries. That was not timed again.

**What remains.** A merge at the limit takes up to about 2 s there, and allocates up to 600 MB in all. It cannot be stopped once it has begun.

**Cost.** Past those limits a busy shard's writers are rejected, as if it were not declared.

**Tests.** `TestATextPastTheLimitsIsNotParsed` and the others of `size_test.go` in `internal/gateway/merge`.
