# Exact excuses in the independent check

**The problem.** `bench/independent` counted a stale accept as known if it had the shape of a listed bug. Any retry whose first copy had failed passed, once its session had been rejected. So did any late create in scope `commit`, and a mate's blind write after a lost fetch of any shard.
Its rolling upgrade had also failed on 44 needless rejections, which nobody had traced.

## Conditions in place of shapes

An episode's line could not say who was away, since under overlapping faults it names every node. The harness now records each death, pause, frozen disk and lossy link, with its times.
`limits.go` holds each accept against the conditions in [the guarantees](../docs/guarantees.md#limits-of-the-idea). Two of those apply throughout: the later fetch must have shown the version that the commit was accepted on, and every early copy must be accounted for.

`nearmiss.go` has 18 small histories that must pass, and 72 variants that each lack one condition. All 72 are caught. Of the 65 that fit the earlier checker's workload, that had passed 57.
Two excuses are gone: a PUT that waited at a paused node, which no page allows, and `replay-names-no-version`, which is fixed. Rule 11's windows have lost their extra 100 ms.

A node first counted as back one second after its fault. One that had been paused for 6 s then took 2 s over every request, and a retry passed under kb7. So a node is now back once a client has had an answer from it within 150 ms.

## The needless rejections

The record of the 44 had not been kept, and the same command passed once and had one flag the next time. With 14 families of long sessions their message came back: 10 flags from three commits before `finalize`, and 8 from two commits at version 10. The checker flags each shard that a rejection names.
A build that printed why forgiven reads had counted told the causes apart. Scripts against one node then showed the first two, each with a control that left out the restart.

| what was rejected | cause | release 9 | version 9 | version 10 |
|---|---|---|---|---|
| A child fetches a shard that its parent had read again by MCP, after a restart. | [reserve-rejects-child](bugs/reserve-rejects-child.md), whose fix waits for `finalize` | 409 | 409 | 200 |
| A parent does so after it has joined that child. | [own-reserve-vouches-for-itself](bugs/own-reserve-vouches-for-itself.md), which was new | 409 | not run | 409, and now 200 |
| A mate replaces a stale read, with no fault in its life. | [half-head-at-balancer-rejects-fleet](bugs/half-head-at-balancer-rejects-fleet.md) | | | |

The first fits all that was noted of the 44. The checker does not excuse it, so `roll3` can still fail before `finalize`.
Nothing ties these to [the fleet's groundless rejections](fleet-hour.md#the-history).

The third was the harness's doing. Its slow uploads send half a head, and they came from the address of all the other agents. In the seconds before the first fault of one run, that alone made forgiven reads count in 25 rejections. The one flagged mate was not printed, but uploads that old were open as it committed.
That also hid any fault in the dating of a retry whose read had not been named, since the doubt rejected it anyway. Those uploads now come from 32 other addresses.

## New work for the clients

Mergers PUT whole texts of a log, a list and a sum. The record has each PUT's one change, so the replay predicts every byte that a read must show.
Other sessions make one of 14 kinds of read, abandon a commit's first copy once that read is stale, read again and retry. A control leaves out the first copy.

These runs had two cores of a machine at a load of 30 to 75, so they say nothing of times.
One retry passed that fits no condition, among 306 under TLS. Its first copy's node had restarted 4 s earlier, had just given up on the leader, and took 0.1 to 4.5 s over most requests. Probably it was left out as slow, which is kb7, but the record cannot show that. With that workload alone, 0 of 1,092 passed.
