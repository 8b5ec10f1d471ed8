# wrong-signatures-delay-first-request

Status: fixed, but open for a token that is neither new nor in use, if a flood from its own address overtakes it.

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

**A third fix.** Before a request waits, the node tries the 16 newest tokens, and the 16 others that it has placed last.
These are first requests on a real node with 2,000 tokens on a busy machine, under the same flood, in two runs of each build:

| the request's token | got 503 before | after | slowest after |
|---|---|---|---|
| one of eight that sessions share | 12 of 120 | 0 | 136 ms |
| just issued | 34 of 120 | 0 | 98 ms |
| old, and never used at the node | 6 of 40 | 4 of 40 | 3.8 s |

A first version counted the new tokens among those placed last. They pushed the shared ones out, and 6 of 120 still got 503.

**What is left.** Any other token's request that the flood overtakes may wait until its deadline. No order can spare all, since the node cannot tell the agent's request from the flood's until it has searched. That is so for all agents behind a balancer without the PROXY protocol.
A token's ID in the access key would end the search, but only for launchers that compose such a key, and so was not built. The key is also the session's name, so an ID that is cut off it could move a running agent to another session.

**Cost.** A lock for each address that is searching, and 32 more tries for a wrong signature. In a flood, a few requests get 503 that used to be only slow.

**Tests.** `TestAFloodOfWrongSignaturesDelaysAnotherSenderByOneSearch` in `internal/server/access`. `TestAFloodOfWrongSignaturesFromAnAgentsOwnAddress` there has the later fix, and marks what is left as a known bug. `TestATokenThatIsNewOrInUseNeedsNoSearch` has the third.
