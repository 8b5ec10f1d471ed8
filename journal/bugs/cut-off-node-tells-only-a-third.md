# cut-off-node-tells-only-a-third

Status: fixed.

**Found by** a model that compared the builds before and after [marks](../marks.md#a-second-tester) on three real nodes. It was never released.

**How it showed.** One node was cut off from another, but not from the third. A commit's upload broke off at the first, and its retry reached the second 4 to 20 ms later.
It overwrote its session's later write, or wrote blindly, in 53 of 64 tries. The build before marks rejected all.

**Cause.** The commit asked only the node whose mark was late, and that could not answer. The third node had heard of the copy, but its latest mark was from before then.

**Fix.** At first a commit that got no answer from a node asked all, unless that node had failed to answer every node with a mark.
[That left one case](retry-outruns-a-partial-return.md), so it now asks all whenever a node does not answer.

**Test.** `TestCopyThatOnlyAThirdNodeHasJustHeardOfRejects` in `internal/node`.
