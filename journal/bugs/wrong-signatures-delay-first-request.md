# wrong-signatures-delay-first-request

Status: fixed, but open for a flood of new connections from an agent's own address.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** A flood of wrong S3 signatures, which needs no token, delayed each session's first request at that node.

**Cause.** A signature does not say which token made it, so the node tries all. Searches wait in one queue, to take one core at most.

**Fix.** Addresses take turns in that queue, and all connections whose last signature was wrong share one turn. A wrong signature also no longer makes the node forget which token an access key signs with.

These are the medians of nine first requests, in one run each, with 380 tokens and 600 flooding clients on a busy machine:

| the flood | before | after |
|---|---|---|
| keeps its connections, from the agent's address | 1.43 s | 5 ms |
| uses new connections, from another address | 1.26 s | 9 ms |
| uses new connections, from the agent's address | 1.31 s | 1.24 s |

**What is left.** In the last row the node cannot tell the agent's request from the flood's until it has searched. That is so for all agents behind a balancer without the PROXY protocol.
A token's ID in the access key would end the search, but every launcher would have to compose that key, and old keys would still need it.

**Cost.** A lock for each address that is searching.

**Tests.** `TestAFloodOfWrongSignaturesDelaysAnotherSenderByOneSearch` in `internal/server/access`. `TestAFloodOfWrongSignaturesFromAnAgentsOwnAddress` there is marked as a known bug.
