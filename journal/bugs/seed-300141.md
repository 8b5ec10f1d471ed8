# seed-300141

Status: fixed. The fault was the checker's.

**Found by** a fresh seed of the simulation, at `dd40fdd2`, where it repeats.

**How it shows.** A session is reset, and its next rejection names no read from before that. A commit 0.8 s later, with a new key, is rejected for two such reads. It had other stale reads too, and it passed once the agent had read again.

**Cause.** The seed was run again with each judgement's span printed. The reset was dated rightly.

1. Before it, an MCP post of that session broke off at one node, ahead of its key.
2. The later commit was a post of about the same length, sent to two nodes at once. That node took it for the retry, and dated it by the broken post, [as it must](../../docs/design/delivery.md#how-exactly-a-commits-arrival-is-known). Had the broken post had this commit's key, the node would have seen the same bytes.
3. The other node learned that date in [the roll call](../roll-call.md).

The checker allowed for the second step. But it let a copy in flight date only those that were sent after it, and the other copy had been sent 0.5 ms earlier.

**Fix.** Copies that are in flight together may date each other, whichever was sent first. With that change the seed passes at `dd40fdd2`.

**Test.** `TestACopyInFlightDatesOneThatWasSentBeforeIt`. It also requires that a copy which was sent after the answer justifies nothing.
