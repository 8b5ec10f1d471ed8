# nginx-keeps-using-lost-node

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** With a follower paused or cut off, a third of all requests through the shipped file failed, for as long as the fault lasted.

**Cause.** nginx checks a node only by its requests. A 503 is no failure to it, and a client gives up on a paused node before nginx's 310 s.

**Fix.** The file has nginx ask `/routez`, by a subrequest to the same upstream, where a 503 or 2 s of silence leaves the node out. Requests fall in 256 slots, which are hashed to nodes.
A slot's first request in each second waits for its check. nginx takes a node back on the second too, so it is a check that tries the node again. No answer to a check refuses a request, and if all nodes are left out, all are used.
In the report's script, 1 request of 1,335 failed with the follower paused, and none of 1,426 with it cut off.

| option that lost, by reasoning | why |
|---|---|
| `proxy_next_upstream http_503` for agents' requests | nginx counts a 503 only if it repeats the request, which would take 7.6 s. One partition that is down would put all nodes out. |
| A timeout of 5 s, but for `wait` | The file does not know `--patience`. It would hang up on held requests, and put their sound nodes out. |
| A check before every request | It doubles the nodes' requests. |
| Checks in `proxy_cache` | That needs a folder, and a name for each node in several places. |

**Cost.** Up to 256 checks a second, and a round of the log for each request that waits for one. With a node paused, one request in about five seconds waits 2 s. In an outage of the whole cluster, that wait can come on top of the node's 3.8 s.
Holding a commit is among the losses that the manual lists for any HTTP proxy.

**What is left.** Once in each 3 s, a request can be the one that tries the lost node again: if its own check spans the turn of the second, or if it is a stream.
No check may hold a stream back, since [a node must see it begin](nginx-hides-broken-upload.md). So traffic that has only uploads of 64 KiB or more finds no lost node.

**Tests.** `TestNginxLeavesOutANodeThatCannotServe` and `TestNginxPassesRequestsOnWhateverComesOfItsChecks` in `internal/verify/faulttest`. The relay that loses answers in `TestACommitThatNginxRepeatsHasOneOutcome` now lets checks through, so that it still loses the commit's.
