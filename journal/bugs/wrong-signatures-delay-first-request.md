# wrong-signatures-delay-first-request

Status: fixed, but open for the few requests that a flood from their own address overtakes.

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

**A later fix.** For the last row, an address's newest request now goes first, so most of a flood waits behind itself until its deadline.
These are 300 first requests in 18 s, on a real node on a busy machine. The flood is the same, and varies its region, which makes each search dearest:

| order | median | mean | got 503, after 3.8 s |
|---|---|---|---|
| oldest first, two runs | 0.82 and 1.38 s | 0.84 and 1.41 s | 0 |
| newest first, three runs | 11 to 17 ms | 65 to 132 ms | 4 to 8 |

**What is left.** A request that the flood overtakes may wait until its deadline. No order can spare all, since the node cannot tell the agent's request from the flood's until it has searched. That is so for all agents behind a balancer without the PROXY protocol.
A token's ID in the access key would end the search, but every launcher would have to compose that key, and old keys would still need it.

**Cost.** A lock for each address that is searching. In a flood, a few requests get 503 that used to be only slow.

**Tests.** `TestAFloodOfWrongSignaturesDelaysAnotherSenderByOneSearch` in `internal/server/access`. `TestAFloodOfWrongSignaturesFromAnAgentsOwnAddress` there has the later fix, and marks what is left as a known bug.
