# json-status-omits-wiping-nodes

Status: fixed.

**Found by** the independent test of [the status after a purge](status-silent-after-purge.md), by a model.

**How it showed.** `cluster status --json` was clean once the node that was asked had finished its wipe, though a node that was down had the secret: 2 times of 2.

**Cause.** Only the text asked the other nodes, and only while there was a leader.

**Fix.** Every form of the command adds the other nodes' reasons `wiping`. `GET /v1/cluster` still has only its own node's.

**Test.** `TestEveryFormOfTheStatusNamesTheOtherNodesThatAreWiping` in `cmd/readgate`.
