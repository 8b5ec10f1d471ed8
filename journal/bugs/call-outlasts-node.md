# call-outlasts-node

Status: fixed.

**Found by** one run of the tests of `internal/node`, which failed by chance.

**How it showed.** `TestLosingAFollowerPausesNobody` ended with a goroutine still waiting, which `synctest` reports as a deadlock. No user could have seen it, since a node that is closed exits.

**Cause.** A prefetch runs on its own goroutine with no context. Its call to a peer that did not answer waited for its timeout, even after the node had been closed.

**Fix.** Closing an endpoint fails the calls that are under way, as the loss of a peer does. That covers every caller.

**Cost.** None.

**Test.** `TestNoCallOutlastsItsEndpoint` in `internal/net/rpc`, which failed before.
