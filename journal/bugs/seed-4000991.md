# seed-4000991

Status: intended. The rejection is what rule 4 asks for. The simulation's false alarm is not mended, so the seed still fails.

**Found by** the simulation, on `1768d0bc`, with one node and no fault.

**How it showed.** "A rejection has no grounds": a `stale_read` named a read at version 8298, though the agent had fetched version 8475 28 ms before it committed.

**Cause.** That fetch would replace a read of another version, so it needed proof, and its answer said `Connection: close`.

| second | what happened |
|---|---|
| 14.720 | The client reads the answer. It has pipelined two more GETs, and waits for those. |
| 14.748 | The same session commits on another connection. The node waits 250 ms for the proof. |
| 15.013 | Both reads count, and the rejection names the older. |
| 15.021 | The pipeline's last answer is read, and the client closes. |
| 15.031 | The node takes that for proof, and the fetch replaces the older read. |

No read was lost. The session's records were printed after each event, and had both reads until the proof.
No verdict was wrong either: the shard had moved on to 8766, and two others were stale.

A node cannot do better. A client that had left the first answer unread would have sent the same packets until the close, and its commit would rest on the older read.

**The false alarm.** The simulation's history has a fetch help from when its client reads it, and the contract only from its proof. The two are rarely 250 ms apart.

**Not built.** The history could have the time of the proof, but that would be a new excuse. A simulated client that obeyed the header in a pipeline would change the workload.

**Tests.** `TestPipelinedRequestIsServedAndProvesNothing` in `internal/server/httpapi` requires this rejection.
`TestClientThatPipelinesFetchesAndObeysTheCloseProvesARefetch` shows that a client which obeys the header gets through.
