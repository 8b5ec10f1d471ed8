# From a gateway to the leader, through a group

## The problem

The leader's link was full at 56,600 attempts a second, since every payload passed through it. It [needs only claims](claims.md), and three members [can order](members.md) three to four times as many of those.
So something has to store the payloads elsewhere, and gather the claims of many gateways into few packets. That is the relay.
This entry is about the way there and back. [Which nodes form groups](groups-in-the-map.md) has its own, and so have the holders' disks and the feed.

## The relay promises nothing

Gateways still number their submissions for the leader, and the leader counts the holders' acknowledgements itself. To both ends a relay is a network that may lose or delay.
So it is not elected, keeps nothing on disk, and never sends anything twice. It meets the holders only by two messages, also the holder in its own process.

| choice | why | what lost |
|---|---|---|
| It never refuses. It falls silent | A gateway must deal with silence anyway, so there is one path | A refusal would save up to 80 ms. But a late one, for an earlier term, would have made gateways shun a sound relay |
| Verdicts are its receipt. It speaks by itself only when they take over 25 ms | That took 0.002 messages an attempt, beside 1.6 verdicts | The plan's receipt for each submission, which doubles the packets to gateways |
| A parcel goes to every member | Followers stay warm, and a relay need not know who leads | |
| A bundle has submissions of one term | Otherwise two leaders could each name it | |
| An entry leaves out a bundle of which it places nothing | No replica then waits for a bundle of barriers | |
| The leader has at most eight parcels or 400 KiB of claims from it. The rest waits before it is bundled | Claims that queue at the leader leave its caches, and a bundle ages from its birth | These bounds are by arithmetic. One machine cannot make the load that would test them |
| Sent sets go with the claims | They used to share the packet of a submission to the leader. The leader's packets for them fell from 1.45 to 0.08 an attempt | |

News of turns still goes straight to the leader. That was 0.03 packets an attempt, and would matter near 250,000.

## A gateway tries a relay before it takes it

The plan had a gateway move to the next relay after 100 ms of silence. That was not built. A lost zone takes a holder of every group, and a slow disk stays slow, so requests would pay for one try after another.

A gateway goes straight to the leader until a relay has passed a *trial*: a barrier, in a stream of its own, through that relay, its disks and the leader. On any failure it is back with the leader at once.
An entry can carry some bundles and name others, so this needed nothing of the log. It also means that no barrier, founding or repair ever depends on a group.
The price is that the leader takes one relay's payloads for the 20 to 40 ms until the next trial has passed. If all groups fail, it is as full as it was without them.

In `TestALostRelayCostsOneSilence`, with hops of 1 ms, one read takes under 20 ms if the relay is killed, and under 100 ms if it is paused. None of the next thirty takes 20 ms, though the gateway tries the failed relay again each second.

## Commits without a key

Such a commit waits for a barrier, which shows that the way is open. The plan asked that both go through the same relay. The trial gives that for nothing, since a new relay has just passed one.
A relay drops what is not stored in 200 ms. A gateway that leaves a relay always sends another submission, after which the leader drops whatever the old relay still has.
That [missed one case](bugs/abandoned-commit-waits-at-a-relay.md) at first.

## Dating

The way out includes a round trip to the holders, and the way back does not. The relay says how long it held each submission, and the leader takes that off its time of receipt. So the gateway's [dating](dating.md) did not change.
The first build forgot the subtraction. `TestTimeAtARelayDoesNotMakePositionsSeemEarlier` showed the bounds on the clocks 17 ms apart, where two hops each way make 4.

## What it costs and gains

Twelve nodes shared four cores, with their disks in memory, at 1,450 attempts a second. This is one run each, on a busy machine, so only the bytes are exact.

| for each attempt | no group | one group |
|---|---|---|
| bytes of submissions or parcels, into the leader | 1,550 | 495 |
| bytes of Raft, both ways | 2,302 | 323 |
| bytes of results, out of the leader | 196 | 207 |
| messages with operations or sent sets, into the leader | 4.3 | 0.35 |
| CPU of all nodes for each accept, µs | 2,470 | 2,926 |
| a read's p50 / p99, ms | 5.3 / 16 | 11.2 / 55 |

So the leader's link carries a quarter of what it did, and a small cluster is better off without groups.

Three nodes with no groups are no slower. On a quiet machine, in turn, an accept took 952, 869 and 781 µs before `ac03823`, and 896, 820 and 780 with it.

## The attacks

The first 80 seeds found neither a leader that takes overtaken submissions nor a follower that overlooks missed claims. A bad network seldom lets a relay pass its trial,
so gateways were with the leader just when messages were late. Seeds now also lose or delay one kind of a relay's messages, while all else goes on.

| attack | plant | found |
|---|---|---|
| An old relay passes a submission on late | `overtaken-submission-placed` | seed 36 |
| A bundle is named before a majority has it | `claims-before-the-bundle` | the 9th seed |
| The payload of a dropped submission makes events | `skipped-payload-placed` | seed 12 |
| Claims and payloads disagree | `payloads-out-of-order` | seed 3 |
| A follower takes too little from the claims | `follower-misses-claimed-writes` | seed 1 |

**Three more plants were not found**, in about 60 seeds or fewer for each, and were taken out. Each makes a test fail.

| attack | test |
|---|---|
| A follower lacks a bundle's claims, and still vouches for sessions | `TestANewLeaderKnowsEnoughOfSessions` |
| A relay is lost after its bundle was placed, and the gateway takes its second copy for the first | `TestAReadThatWasPlacedThroughALostRelayIsAnsweredByThatRecord` |
| A decision is placed while a fetch is on its way, and the gateway is not told | `TestAFetchThatADecisionOvertakesAtARelayReplacesNothing` |

Dating and commits without a key have only scripts too. The checker allows 20 ms for the one, and cannot bound the other on a network that delays.

## The ordering goroutine

The aim was under 2.5 µs an attempt. **It was not met.** These are µs in `BenchmarkAttempts`, for stored bundles.

| change | before | after |
|---|---|---|
| Hash each tag and load its slot in one loop, with no list of addresses between; on a busy machine | 3.0, 3.9, 4.1 | 4.4, 5.4, 5.7 |
| Have decoding list the tags densely, so that the loads do not wait for the claims; on a quiet one | 2.56, 2.64, 2.57 | 2.54, 2.69, 2.53 |
| That, and load a third line for each session | 2.45, 2.74, 2.49 | 3.02, 2.65, 2.82 |

None was kept. The first probably leaves fewer loads waiting at once. The second cannot show its gain here, since this benchmark decodes on the core that orders.

Loading slots is 28% of the profile, and the rest is spread thin. The next thing to try is to look up shards while decoding, on other cores. The window of writes would have to stand still
meanwhile, with a small one beside it for the writes since. By the profile that saves about 0.7 µs. It was left, because it puts a second path into the one check on which every promise rests, and the present ceiling is twice the rate that is asked for.
