# Proxies, tokens and `/stopz` under faults

An independent test of 799aea8b, aa3d3b95 and 7c53a828, by a model, on the unchanged program at e5502cea. The host had about 18 runnable threads for each core.
It found no lost commit, no stale accept and no revoked token that worked. It found three faults of availability.

## Finds

| input | result | control | cause |
|---|---|---|---|
| The link between two followers of three nodes is cut | The leader's `/stopz` gave 200, and after its stop all reads got 503: 2 runs of 2. The followers' gave 503 | With no cut, the reads were served | It asks whom this node reaches, and not whether those reach each other |
| Agents use a mounted host behind the shipped `nginx.conf`, and a follower is cut off | 37 of 137 and 38 of 116 requests got 503, from 10 to 23 s later | 3 of 552 under the plain host | The check has the agent's `Host`, where `/routez` is a shard |
| All three nodes lose each other behind that file | 16 and 15 of 70 reads took over 4 s, and up to 5.8 s | None of 75 without the check | The check's 2 s come before the node's 3.8 s |

## What held

| run | counts |
|---|---|
| Twelve nodes. One misses a revocation, each set of replicas is killed in turn, and members restart | 13 rounds and 16 revocations. Of 4,970 answers to a revoked token, all were 401 or 503. No live token got 401 |
| The same, mixed with release 9 for four rounds, and then finalized | 10 rounds, 12 revocations and 3,050 such answers, with none wrong. In one mixed round all nodes refused the live token with 503, as they may before `finalize` |
| Contended writes of up to 90 KB, and appends with no key, through each shipped proxy, with 18 cuts, pauses, kills and stops each | HAProxy: 1,255 writes and 1,772 appends. nginx: 1,113 and 1,407. No two writes rested on one version, no shard was short, and no append was lost or doubled |
| Clients of nginx hang up after 1 s, with a follower paused | None of 69 such commits had been applied 3 s later |
| `/stopz` after a kill, stop, wipe, pause or cut, on three and five nodes | 27 rounds. After each of the 14 stops that it allowed, all 24 probes passed, once only at the second try |
| `/stopz` while another node drains, or while the node itself is paused with another dead | 503 in 6 of 6, and in 25 of 25 |

## Leads

- A client that hangs up within 2 s ends nginx's check too, so a paused node is never left out for it. In one run 69 of 205 commits timed out.
- Two answers through nginx took 7.8 s in the run with random faults. They were not traced.
- By the code, `/stopz` gives 200 if the node has no map, or if its own report does not come within a second. Pauses did not show that.
- By the code, a member that speaks version 9 and has a snapshot of version 10 would save that snapshot's watch again, though it is out of date. No way into that state was found.
- Not run: S3's signers, JWTs, TLS, groups, a vouch, and a log so short that members restart from late snapshots.
