# One old disk lost commits

## The problem

[The first design](restarts.md) let a restarted node use its old member ID whenever the others had no majority without it, unless a peer that it could
reach remembered its disk further along. An independent check of `3862369` broke that in 4 runs of 4:

1. Cut off C, copy A's directory, and let A and B commit.
2. Put A's copy back, and start A with B cut off and C reachable.

C remembers nothing later, so A and C elected a leader. They accepted stale commits and gave keys second outcomes. After the network healed, B served a shard
for which A answered 404, and all three were ready. The docs had named the case as a limit, and the simulation had an excuse for it. But the promise is that
a minority may come back with old disks, and this was one disk of three.

To A and C, that history looks exactly like one in which A only lost power. So no rule can keep both "a majority is enough" and the promise. We kept the promise,
and then looked for every case in which a proof can be had.

## The rule

A node needs no proof that its disk is current. It needs a **bound** on what it may have promised: a term, and a log entry. If it votes in no term up to that one, and for no log that
ends before that entry, it keeps every promise, whatever its disk has lost. That one idea covers a sound disk, an old one and an empty one, and it replaced two special cases:
a delay that let the longest log stand first, and a rule for clusters of two.

| option | verdict |
|---|---|
| Trust the disk unless a peer objects | The old rule. The exploration loses a commit in 8 steps. |
| Hear from every voter, and then trust the disk | Peers store a disk's generation with their next write, so after a power cut a copy that is one batch old passes. In a test that takes the copy at each millisecond of a commit, 2 of 10 lose it. |
| Make the generations exact | Not built. The leader would have to sync a follower's generation before each commit, which is a second sync in every round. |
| Resume only if the log is not behind any other | Not built. After a power cut the logs differ, so only one node would resume. |
| **Take a bound from every voter's reply** | Kept. It costs one more heartbeat, 100 ms, after a power cut. |
| **Take it from a note that the last process left** | Kept. With it a kill needs no more than a majority, as before. |

### The note

| where | verdict |
|---|---|
| A file beside the directory, with the boot's ID | Not built. Whoever puts back `/var/lib/readgate`, or all of `up`'s directory, puts the note back too. |
| Written only at a clean stop | Not built. It says nothing after `kill -9`. |
| **Shared memory, written after each sync** | Kept. It is a few dozen bytes and a checksum for each record, with no system call. |

At first the note was to say only whether the disk was the one that the process had left. But it can as well hold the log's end, which is a bound. So a node that is killed and emptied
while a peer is dead now heals, if the other peer has everything. Before, it waited.

### While a node is down for long

Two survivors can prove each other only if nothing can commit without them both, so the leader removes the absent voter. That has a price: if one of the two then stops and the third returns,
a majority is up with sound disks, and cannot serve. We looked for a way to have both, and there is none. If B could leave the pair alone and commit with C, then a copy of B from before would look to A like B after a reboot.
Hence the wait of a minute, which is longer than a restart or a partition that passes; notes cover that time. [A clean stop](clean-stops.md) later gave a way to have both.

Five voters shrink to four, and no further, since a commit would otherwise be on two disks. A third node that reboots while two are down could be proved by the two that stayed up. We did not
build that: the exploration has only three nodes, and we found a race on paper if the absent voter's disk is old too.

## What we got wrong on the way

- **One reply from each voter is not enough.** A leader can commit an entry that is not yet on its own disk. If C replies before it has the entry and the leader after it has restarted, neither reply shows it. Replies now count only in a round that began after every voter's incarnation was known.
- **A bound must be able to fall.** Its entry may have been in one leader's memory only. If that is lost, nobody can be elected. Each later round gives a true bound, so the node takes the lowest.
- **"Every voter" is only as good as the voter set.** Going between two voters and three in one entry lets A and C commit while B still believes in the pair. We first planned to count learners as witnesses, but a learner with the longest log cannot be elected, and the cluster would hang. Those changes now use joint consensus.
- **The exploration found a hang** in its first run: a pair that was adding its third voter could not recover from an empty disk, because only the incoming voters were counted.
- **A copy of the founder's directory from before the others joined** has one voter, and so a proof at once. It led itself, learned from a peer that the cluster had formed, and answered 404 for a shard that existed. Reading the rule again found it; neither the exploration nor the simulation starts from one voter. Our first test of it passed, since a Raft heartbeat for the same ID happened to stop the node.
- **A test of the voting rule passed with the rule removed**, because a second guard, against standing for election, covered the same case. Each guard now has a test that fails without it.

## The exploration

`go test ./internal/core/rejoin` runs the real state machine inside a small model of Raft, through every order of steps. No step is forced, so that includes every partition. One disk may be put back to any earlier moment, or emptied.
It checks that no leader lacks a commit, that no term has two leaders, and that after each restart the cluster can heal by itself.

| scope | worlds | with one more restart (`-deeper 1`) |
|---|---|---|
| two nodes, 2 elections, 2 restarts | 84,233 | 559,928 |
| three nodes, 1 election, 2 restarts | 584,692 | 24,301,800 |
| three nodes, 2 elections, 1 restart | 38,395 | 2,096,479 |
| three become a pair, 1 restart | 668,251 | not run |
| a pair become three, 1 restart | 444,549 | not run |

It also has to refute five simpler rules, and does so within 120,000 worlds each. The model has no new member IDs and no five nodes; the simulation has both.

## The simulation

It has the fault now, and its excuse is gone. Its only operator vouches for sound disks that wait for a host which is gone for good.
400 ordinary seeds passed, the last 200 at `de150ac`. So did 400 with the faults of disks, power and partitions made frequent, in which 633 old disks were put back unseen and 99 absent voters were removed.
With the old rule planted, seed 12 failed. With the bound's entry ignored, seed 185 did.

## Logs that differ

A wrong word from an operator can still lose commits. A hash of the whole log would show any difference, but costs CPU for every byte. Messages carry instead the term and index of a committed entry, with a checksum
of its first 32 bytes, which hold its log time in nanoseconds. Stopping every node that sees a difference was the other choice. But the operator has just chosen to go on without that node, and its return would then take the cluster down. So the side
without a leader stops. A node that is no member and has restarted has no entry to name; its replicas check that the next batch continues from their position. If they are ahead of the whole log, that comes only once the log has caught up with them.

## Two ways to wait for ever

Ten thousand seeds at `2c874a8` gave no wrong answer, but four clusters never became ready. All had five replicas.

- **A second loss during a swap** (seeds 3118 and 8031). One voter had been excused, a second was being swapped for its new ID, and a third lost its disk.
  That one counted the forgetful *nodes*, found only itself, and waited for the others to elect. They could not, since two of the four outgoing *IDs* were lost.
  It now counts IDs too, but resumes only if exactly half are lost. With more, a commit may be on no disk that is left, and waiting for an operator is right.
- **A bound that nobody could reach** (1453 and 1619). One host was gone, and the operator vouched for three disks but not for an old fourth. That had the longest log,
  which became the others' bound. We could have dropped the bound from every vouch, but it is what limits the harm of a wrong one. So only a second vouch drops it.
