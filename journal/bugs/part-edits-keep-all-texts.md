# part-edits-keep-all-texts

Status: fixed.

**Found by** the independent test of floods, by a model.

**How it showed.** Two commits of 10 KB, each of which edited one line in 130 logs of 4 MB, took 1.1 GB before their 413.

**Cause.** `checkParts` kept the text of each shard that the commit changes. Its only bound was the one for time, and the limit on a commit's size came later.

**Fix.** A text is kept only for an edit or the take of a line, and only while the results so far can fit in a commit. The questions are still asked of the rest, since `stale_read` outranks 413.
That is why the limit was not simply checked first.

**Sibling.** An edit inside overlapping parts was copied once for each of them, to see which were intact: 291 MiB for 512 KiB in 561 parts. They are now compared in place.

**Cost.** None.

**Tests.** `TestACommitThatIsTooLargeKeepsFewTexts`, whose commit held 105 MiB before, and `TestAnEditIsNotCopiedForEachPartThatItLiesIn`, both in `internal/gateway`.
