# slow-upload-copies-reads

Status: fixed.

**Found by** the independent test of nodes under strain, by a model.

**How it showed.** 4,000 slow uploads from four sessions with 9,000 reads each took a node with `--memory 1GiB` to 3.9 GB.

**Cause.** Each upload held a copy of its session's reads, which nothing counted.

**Fix.** The copies share 2% of the node's memory. A session has 16 at most, and 16 are taken at a time. The script now ends at 221 MiB.

**Tried, or not built.** Charging the request's own pass would refuse uploads that never need their copy, which is most of them.

**Cost.** An upload without a copy is rejected if its session also replaces reads for over a second meanwhile.

**Test.** `TestOneSessionsUploadsHoldABoundedNumberOfCopiesOfItsReads` in `internal/node`.
