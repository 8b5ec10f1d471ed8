# pipelining-client-cannot-prove

Status: fixed.

**Found by** an independent test of proof by close, by a model, with undici 6 and `pipelining: 10`.

**How it showed.** After a rejection, an agent fetched three shards at once and committed again. In eight runs it was rejected needlessly five times or more, and in three it had not got through after eight tries.

**Cause.** The first answer said `Connection: close`, so undici closed and sent the other two fetches on a new connection.
But the node had answered those too. The client's kernel therefore sent a reset, and the first fetch was taken back.

**Fix.** If only GETs and HEADs are pipelined behind an answer that needs proof, the node waits 100 ms and a round trip for the close before it serves them. The eight runs then had no needless rejection.
It does not wait if a commit is among them. The client would send that again too, and it would pass on a fetch that it was planned without.

**Not built.** The node could ask for the close only in a pipeline's last answer. That needs no wait, but the contract has the fetch's own answer ask.

**Cost.** A client that pipelines and ignores the header waits once on each connection.

**Tests.** `TestClientThatPipelinesFetchesAndObeysTheCloseProvesARefetch` and `TestCloseProvesNothingIfItLeavesAPipelinedCommitUnread` in `internal/server/httpapi`.
