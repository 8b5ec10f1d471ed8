# pipelines-starve-node

Status: fixed.

**Found by** the independent test at the limits, by a model.

**How it showed.** One client with no token pipelined `/healthz` on 300 connections for 10 s. Three nodes on two cores gave their agents only 503s, and held elections for up to 45 s after it had gone.

**Cause.** A connection with pending input was handed straight back to a worker. A request that needs no round never waits, so each connection was a chain of goroutines that always had one ready, and Raft's waited behind a hundred of them.
The node took that for a stall, after which it parses all that a departed client has left in its sockets. That was megabytes each, and kept it stalled.

**Fix.** A pipelined request waits for the next poll, with those of all other connections, or for a timer of 0.1 ms if none comes. So a pipeline gets what a closed loop gets, whatever its route or answer.
At most 64 requests are parsed for a client that has gone. For the rest the node counts as no witness for that address, as after [half a head](half-a-head-is-no-first-copy.md), so a retry gains nothing.

**Not built.** `runtime.Gosched` had passed the script in the finder's trial. But Go polls the network only when its queues are empty, or every 10 ms, so Raft would still have waited that long at each hop.
Sending all input that is found at parking through the timer would have delayed the first request of every new connection.

**Result.** In one run of the script, on a busy machine, the steady agents waited up to 0.5 s, with no 503 and no election.

**Cost.** On an idle node each pipelined request waits for a timer, which Go may round up to a millisecond. Such requests are still not charged by admission.

**Tests.** `TestConnectionsThatYieldAreHandedOverTogetherByALaterPoll` in `internal/net/socket`, which needs the new method, and `TestLittleIsParsedOfAPipelineWhoseClientLeftInAStall` in `internal/server/httpapi`, which failed before.
