# Naming who is behind an HTTP proxy

## The problem
`--behind-http-proxy` was one switch for the cluster. In a trial by a model that played a platform team, a stale plan after a dropped fetch passed 10 times of 10 with it,
also on direct connections, and in none of 10 direct tries without it. So one team's ingress took a promise from every other team.
And behind nginx's defaults a create whose answer was lost got 412 for its own first copy, 3 times of 3.

## What decides that a request is proxied
| option | result |
|---|---|
| Its headers, such as `X-Forwarded-For` | Not built. HAProxy and nginx add none by default, and would then be asked for proofs that they cannot give. An agent could also waive its own proof. |
| A flag in the token | Not built. A cluster without tokens has none, and a grant never changes, so moving a fleet behind a proxy would mean issuing its tokens again. |
| **A list of holders and networks, in the same setting** | Chosen. A network fits a fixed ingress. A holder fits sidecars, which have their agents' addresses. |

The answer is found once, where the request is identified, and travels with it. Before, the read and its delivery each looked at the setting, and could disagree while it changed.
A connection that repeats its last head reuses the answer, and compares the setting in place of those two look-ups.

## A session that comes both ways
A fetch goes by its own connection, so a direct one needs proof even if the session has used the proxy. A commit cannot do the same. It may come directly and rest on a proxied fetch,
which has had no proof and can still be taken back. So in a cluster that names anybody, every commit after a replaced read asks that fetch's node.

We considered letting no proxied fetch help a direct commit. An agent that reads through an ingress and writes directly would then never get through.

## One outcome for nginx's repeat
| option | result |
|---|---|
| Repeat nothing that has been sent | Right, but each node's death fails the requests that it had. It remains the rule for MCP, S3 and the operators' routes. |
| nginx sets `Idempotency-Key` where it is missing | Not built. A commit with a key is not called off by a hang-up, and the key would contradict `X-Idempotency-Key` or hide an S3 SDK's own. |
| **`Proxy-Request-Id`** | Chosen. It took four lines, since operators' commands already had a key of this kind: its copies have one outcome, none is marked as a replay, and a hang-up still calls it off. |

[The earlier file](proxies.md) also tried to keep the promises about arrival, with a header that said how long nginx had held a request. That could not be made whole, and this file does not try.
The earlier headers stay refused, since those who send them believe otherwise.

A repeat's 401, 410 or 429 says that nothing was done, which its node cannot know of the first copy. The file turns those into 503.
