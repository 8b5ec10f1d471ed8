# batch-repeat-told-not-made

Status: fixed.

**Found by** reading, as a sibling of [starting-node-says-did-nothing](starting-node-says-did-nothing.md). The independent test of the clients and connectors, by a model, showed it on real processes.

**How it showed.** A node applied an MCP batch of two keyless appends, and died. The proxy's repeat ran out of time, and the second call was told that it "was not made". Sending it again appended twice.

**Cause.** The sentence was true of that copy, and not of the request. Its code, `unavailable`, was right.

**Fix.** A commit that has a proxy's key is told that an earlier copy may have been applied.

**Siblings.** A call past a batch's 4 MiB of answers is also told that it was not made. Commits are served first, and a repeat gets their stored outcomes, so by reading the first copy stopped at the same call.

**Cost.** None.

**Test.** `TestABatchThatAProxyMayHaveRepeatedIsNotToldThatNothingWasDone` in `internal/server/httpapi`, which failed before.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
