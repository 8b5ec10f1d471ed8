# draining-node-counts-as-witness

Status: fixed.

**Found by** [the independent check of clients' records](../promises.md#on-version-9), by a model, in a rolling restart.

**How it shows.** An agent has read a shard, which then changes. It sends a commit with a key to a node that has had SIGTERM. The connection is refused, or is an idle one that the node has just closed.
The agent fetches the shard at another node, and sends the same commit again. That is accepted, though no commit had been rejected. A cancellation that the node refuses is lost in the same way.
Once the node has exited, the same retry is rejected. Six retries on closed connections passed in one restart, and 37 after refused ones in two runs. Release 8 does the same.

**Cause.** A stale read that a fetch has replaced counts once more while a node is left out of the roll call. A draining node still answers it, though agents can no longer reach that node.

**Fix.** A node is left out from the moment that it begins to stop, which is before it closes its listener. It says so in its answer to a roll call, as it does while a removed node may still run. The map's `Stopping` would do too, but comes a heartbeat late.
The simulation's nodes now begin their stop as the command's do. Its checker needed no new excuse, since a stop is a fault and has the one for a node that is left out.

**Cost.** An honest agent loses the attempt that it loses anyway once the node is down, but for the whole of `--drain`.
A retry that follows another commit's rejection still passes, as in [kb7](kb7-retry-after-503.md).

**Test.** `TestStalePlanThatWasNeverRejectedDoesNotPassWhileANodeDrains` in `internal/node`, and the plant `stopping-node-is-a-witness`.
