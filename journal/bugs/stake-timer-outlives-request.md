# stake-timer-outlives-request

Status: fixed.

**Found by** the independent check of a record against the promises, by a model.

**How it showed.** On a busy machine, a node that had just been cut off panicked in a context's timer. It happened once in several million requests.

**Cause.** A fetch asks a replica whether it needs proof, and waits 50 ms for that, in a child of its request's context. That context is pooled. The child's timer woke the request, which ended and was cleared before the timer had let go of its parent.
A comment forbade such children, and nothing checked it.

**Fix.** The wait is a child of the node's context. It can now outlast its request's deadline, by 50 ms at most.

**Test.** Every script of `nodetest` runs in a context that fails if it is given a child with a timer. `TestContract` in `internal/gateway` failed by that.
