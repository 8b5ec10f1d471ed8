# What a clean stop can prove

## The problem

[A restarted node needs a bound](old-disks.md) on what it has promised. It had two sources: a note in its host's memory, and a reply from every other voter.
A pod has an empty `/dev/shm` at each start, so on Kubernetes every eviction looked like a power cut. A model ran three nodes as pods live, and these events each ended in 503 until the missing pod returned or someone vouched.

| | event | before | etcd 3.4 | now |
|---|---|---|---|---|
| 1 | All three are evicted, and one stays away. | down | 2.0 s | down; 1.7 s with `--note-file` |
| 2 | One is away, and another restarts. | down | 0.2 s | 1.8 to 1.9 s |
| 3 | One returns after 75 s, as another leaves. | down | 0.2 s | 2.3 to 2.6 s |
| 4 | All three are evicted, and one volume is lost. | down | not run | 0.8 to 1.0 s |
| 5 | Six pods lose a zone, and a member restarts 5 s later. | down | not run | 2.0 to 2.1 s |

The last column has three runs, from the pod's start to the first accept. The pods were processes in network namespaces, under 30 agents; no real Kubernetes has run this.
Where a member is away, 1.5 s of the wait is the time that a majority leaves for a straggler.

etcd trusts its disks, and so did `--trust-disks`, which lost an acknowledged commit to a volume's snapshot. We keep the promise that one old or empty disk loses nothing, and the flag is gone.

## A mark on the volume proves nothing

The plan was that a clean stop marks the volume, the next start removes the mark, and peers remember what they can. But stopping a node is just what people do before they copy its disk, and the copy has the mark.

1. B stops, and its volume is copied.
2. B starts, and commits with C. A is cut off.
3. The copy is put back. B starts, and reaches only A.

A never heard of step 2, so it has nothing to remember. To A and B this is event 2. **So if B may come back with A alone, it must be unable to come back with C alone.**
The ways in which one stop can be followed by a run must all pass through one peer, as quorums must overlap.

## The rule

A voter that stops while it hears only one peer names that peer its **deputy**, in a **stop note** on its volume. It also revokes the note in its host's memory, so its next process takes a new [tenure](hosts.md#tenures).
Every way that is left for it to run then needs the deputy, which stores that tenure first: the stop note, a reply from every voter, and a new member ID, which takes both other voters.
So a deputy that knows of no later tenure knows two things.

- **The node has promised nothing since.** The first process to which it grants a tenure may use the stop note. A second gets no such word, be it a copy that was put back or a clone that runs. This serves events 2 and 5.
- **The node's log ends where it did.** The node's last message tells the deputy that end, and the deputy answers for it when the third voter needs a reply from everyone. This serves event 3.

If the deputy's own disk is old, its word may be wrong. But then that is the one old disk, and the disk that it speaks for is sound.
A deputy keeps the log's end, and which tenure followed which, only in memory. Forgetting either costs a wait.
A node whose own stop note names someone else speaks for nobody until it has its proof, since its deputy may have answered for it meanwhile. Nor does it [become anybody else's deputy](bugs/deputy-of-a-deputy.md).

A voter that stops while both peers stay up leaves no stop note. It may need either of them next, and they need no help.
A peer that [has no proof yet](bugs/no-deputy-beside-a-starting-peer.md) does not count as up.

### The pair

In event 3 the two had gone on as a pair after a minute, and the third had no vote. [KB21](bugs/KB21.md) argued that one of two waits must stay: either the third cannot stand in, or the two cannot reboot without it.
That holds for crashes. But when one of a pair stops cleanly, the leader now first gives the absent member its vote back, and the stop note does what the pair was for. If both stop, each names the other.
For the same reason a stopping voter waits up to 0.5 s for a fourth voter to be dropped, and none is added meanwhile.
The vote goes [only to a member ID that has run](bugs/vote-for-unused-id.md).

### A lost volume

In event 4 the new pod has the old one's name and a new key. [Such a host counts toward no proof](bugs/new-key-proves-old-disk.md), since the old one may be alive with commits that the others lack.
Now it does, in one case: all three stopped at the same time, the empty host answers at the member's address, and the other two each say that they have not run since, nor heard of a later tenure of the other.

This rests on counting disks, and not on a proof: the empty disk is the one that may be lost, so the other two are sound. It loses commits in this history, which has one old disk *and* one empty one:

1. All stop together, and A's volume is copied.
2. A and C start in the same boot, so on their notes, and commit. B hears of neither.
3. A reboots on the copy. C's address is given to an empty host, and B reboots.

A B that still has its note [confirms nothing](bugs/kept-note-confirms-old-copy.md), since the others may have kept theirs too.
With pods step 2 cannot happen, as they have no notes. We could close it for hosts too, by revoking the notes when all stop. But then a cluster that is stopped for an upgrade would need all three to start, where today it needs two.

### All stop, and one stays away

No rule for volumes serves event 1. At the stop nobody knows who will stay away, so B would have to be able to come back with A alone and with C alone.

`--note-file` names a place off the volume. A clean stop moves the note from memory to that file, and the next start moves it back and deletes the file before it does anything else.
That is the note that a kill leaves, which the exploration has always covered: it bounds the node's promises. But a file can be put back, so it [counts only with the disk that it was left with](bugs/old-note-file-proves-empty-disk.md). A node with such a file names no deputy.
The note must be moved, and not copied. If it stayed in the first host's memory too, the node could run on a second host, and later come back to the first on an old copy.

The file is one line of text, so that something beside the node can carry it to a ConfigMap and back. A command that the node runs, or a Kubernetes client in the node, would have done the same with more ways to fail; neither was built.

## The exploration

The model in `internal/core/rejoin` now gives every node tenures. A restart may be a clean stop that names either peer or none, with its last message lost or not, in the same boot or a new one.
Safety thus does not depend on how the deputy is chosen. Any two restarts make too many worlds for a test that always runs, so a scope may fix which restarts happen; all other steps still come in every order.

    go test ./internal/core/rejoin -run Stops -v -all-stops -timeout 2h

| restarts; one election unless stated | worlds |
|---|---|
| a node stops, and is put back | 13,561 |
| a node stops, and the peer that is not its deputy is put back | 27,499 |
| any two restarts | 8,205,784 |
| a stop and then an old disk, with two elections | 6,256,307 |
| the same with one, while a pair become three | 329,860 |
| the same with one, while three become a pair | 699,817 |
| any restart, beside a twin on a copy or an empty disk | 2,686,444 |
| two stop with no deputy, one is put back, and a twin starts at another address | 5,366,546 |
| two stops that each name a deputy, and then an old disk; in three parts | 1,122,489, 3,763,518 and 4,967,535 |
| the same with two elections, which [found a bug](bugs/deputy-of-a-deputy.md); in 18 parts | 33,984,766 |

It has to refute each simpler rule. In every history below, B stops with A as its deputy.

| rule | worlds | how it loses a commit |
|---|---|---|
| Trust a stop note. | 8,712 | The three steps above. |
| Take any peer's word. | 13,690 | B starts on C's word and commits with C. Its copy starts on A's. |
| Keep the note in memory too. | 14,050 | B starts in the same boot with no word, and commits with C. Its copy starts on A's word. |
| Confirm a stop note twice. | 12,079 | B starts on A's word and commits with C. Its copy starts on A's word again. |
| Answer for B with A's log alone. | 7,807 | B and C had committed without A. C is put back, and takes its bound from A. |
| Answer for B after it has started. | 19,819 | B starts on A's word and commits with C. C is put back, and A answers for B. |

With the twin at its original's address, the exploration finds the loss under "A lost volume", after 2,176,943 worlds.
Breadth first, the last two scopes had taken 25 GB when we ended them. The exploration now goes depth first once its queue is long.

## The simulation

Nodes are now evicted into a new boot, alone and together. One fault plays the three steps above, with either peer as the one that is kept in the dark, and with a copy of either disk.
120 ordinary seeds passed. So did 300 with these faults made frequent, in which 695 stop notes were confirmed and 583 such copies put back.

At first 150 ordinary seeds missed the planted "take any peer's word", since other faults got in the way of so many steps. The fault now also runs alone, and seed 4 found both that and "trust a stop note".
"Keep the note in memory too" was not found in 300 seeds, so it is no plant; the exploration and a test of whole nodes each catch it.
The simulation has no `--note-file` and no second host at one address. Tests of whole nodes and of real processes cover those.

## Real processes

A model that had not written this stopped random sets of nodes under load: with SIGKILL, with SIGTERM up to 1.2 s apart, and with a kill during the stop. It copied, put back and emptied their directories, and started a random majority.
Twelve clusters of `up`, of hosts and of pods went through 411 such episodes and 77,919 increments of one counter. None was lost, no version went back, and no node crashed.
Hosts and pods had one bad disk at a time, and `up` as many as three. A cluster waited, with every node running, only if most members' disks were bad, or if a member had come back with a new key.

## What it costs

- **A node that has a deputy does not run without it.** Say that C is down, B is restarted on a running host, and A fails just then. B and C used to serve on their notes, and now wait for A or a vouch. The first history shows that this cannot be had together with event 2.
  Likewise, if three hosts are stopped a second apart, the last two name each other, and neither goes on with the first.
  The nodes of `up` share one host, so their notes last as long as any peer does, and they name no deputy.
- **A pair is dissolved by a clean stop**, and at first formed again only after a minute. It [now does so before the stopped node is ready](bugs/pair-needs-absent-member.md). If the other loses power in between, it needs the third or a vouch.
- **A vouch goes around the deputy.** Until the deputy has heard of it, a copy that is put back could get the deputy's word. The status says so before the vouch.
- A voter's stop takes at least 0.3 s, which the drain usually covers.

## What we got wrong, or did not build

- **Forming the pair at once**, when B stops while C is silent, would serve events 2 and 5 with no new proof. But it makes event 3 out of every rolling restart that goes a little too fast.
- **Never leaving out a member that stopped cleanly** would serve event 3, but then a crash of either survivor, even days later, would need a vouch.
- **Five replicas get none of this.** Three of the other four can give a node a new member ID, so no single deputy is sure to know. Two deputies may do, but the model has three nodes, and [three rules in a row](bugs/KB21.md) have looked safe for five and were not. Five serve through events 2, 3 and 5 anyway.
- We first meant the deputy to hold the whole note in memory, with nothing on the volume. Then two nodes that stop together while the third is away would have had nobody to hold theirs.
- We first meant every clean stop to leave a stop note. Any copy of a stopped node would then have counted beside an empty host, which is the fixed bug above over again.
