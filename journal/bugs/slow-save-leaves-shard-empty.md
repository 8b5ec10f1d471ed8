# slow-save-leaves-shard-empty

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** `report > prices.csv` sent the empty file, and the full one was then a conflict.

**Cause.** 150 ms of quiet counted as the end of a save, and going back to the earlier text was doubted.

**Fix.** On Linux sync asks the kernel, by a lease, whether any program has the file open to write it. Such a file waits while it is shorter than its base, and otherwise for up to 5 s, unless it has only grown. Where the kernel does not say, an empty file waits for 2 s. To bring back what the directory has cut off itself is no conflict.

**Siblings.** A text that is written in pieces. A file that is being written is not replaced either.

**Test.** `TestAFileThatIsBeingWrittenIsNotSent`, in `internal/cli/mirror`.
