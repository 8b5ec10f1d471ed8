# replaced-host-same-name

Status: fixed.

**Found by** the independent test of hosts and their replacement, by a model.

**How it showed.** A cut-off host was replaced under its DNS name. When its link came back it became ready, and the replacement, to which the name pointed, answered 503 to everything.

**Cause.** The transport knew a peer only by the address in its hello, so the old host's connections replaced the new one's. All layers above saw one host.

**Fix.** After the hellos each end names its process. If a connection claims an address that another process is connected under, the node dials the address, and keeps the process that answers. It logs `ignoring a second host`.
A host with a replaced key is refused in the same step, is told why, and exits.

**Attempts.** The suggested fix was to prefer the incarnation that the map has. That would keep out a node that has restarted, until its dead connections timed out, and the map may have the wrong one of the two.

**Siblings.** A new node that is given a live node's `--address` is refused likewise. Two clones with one key and one name are covered, since this needs no key.

**Cost.** Half a round trip more for each new connection, and one more dial when a peer comes back from a loss of power.

**Tests.** `TestAnAddressBelongsToTheProcessThatAnswersThere` in `internal/net/transport`, and `TestABarredHostIsRefusedAndExits` in `cmd/readgate`.
