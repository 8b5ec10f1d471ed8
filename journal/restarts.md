# Coming back on a disk that may be old

The rule for resuming an old ID, under "Options", later lost commits and was replaced: see [old disks](old-disks.md).

## The problem

A node may be restarted by the same command on its own disk, an older copy or an empty one, and cannot tell which.
Raft assumes that it can: a member that forgets a vote can elect two leaders, and one that forgets entries can help
elect a leader that lacks a committed one. etcd's library also panics when a heartbeat commits past the end of the log.

## Options

These were weighed by argument, and only the last was built.

1. **Trust the disk unless it is empty.** Wrong on an older copy.
2. **Keep the Raft ID, and stay mute until caught up**, as in Viewstamped Replication's recovery. The leader still holds
   the old match index for that ID and never lowers it within a term, so every restart would need a forced change of
   leader, or a patched library.
3. **Compare with what peers remember, and keep the ID if the disk is no older.** Peers may have restarted and forgotten
   too, and a copy taken just before a vote looks current.
4. **Always take a new ID if the others have a majority.** A new member has promised nothing. It may even keep the old
   log, since Raft copes with a follower that holds any entries. The price is three configuration changes for each restart.

Option 4 cannot be the whole answer: when every node lost power, someone's disk has to count. Then option 3 applies,
with two more guards: the node votes in no term that a peer has seen, and a member with a shorter log lets the others stand first.

## Surprises

- Raft ignores a snapshot whose configuration does not name the receiver. Ours is of the log's *start*, which is from
  before the new member was added, so the sender adds the receiver to it as a learner.
- A node can resume its old seat while a map that grants it a new one is still uncommitted. Switching then would drop
  the majority that it has just restored, so a node that is running keeps its seat and the map follows it.
- Raft draws its election timeout from one to two leases. With a lease long enough for a loaded machine, a split vote
  would miss the 0.7 s target. Followers are therefore not ticked: the member keeps its own timer of 300 to 400 ms, and
  stands at once when the leader's connections break. Pre-vote makes a false alarm harmless.
- A leader that could send but not hear took 790 ms to replace in simulated time, because followers only began to wait
  after it had stepped down. It now stands for election at once, which tells them.
- Pebble takes a damaged last record of its manifest for a torn write. If that was the record after the snapshot, it keeps
  every table but numbers new writes from the start again, so old values can hide new ones. A simulated run showed it as
  a listing with one name twice. A node now compares the tables' numbers with the next one, and treats that as damage.
- Swapping seats in one entry rested on "the two seats never run together". An independent check broke that: a host that
  was cut off and replaced under its number came back during the swap, and each side of a partition had a majority of one
  configuration. A node whose disk lacks the old seat now swaps by joint consensus. Promoting and then removing, in two
  entries, was the other way; with four voters in between, that node losing its disk again would stop the cluster for good.

## One way to swap, or two

Joint consensus for every swap promised less code, and safety against a copy of a directory run beside its original.
It was built (`78a590f`), and gave neither.

| | a second node lost at 26 moments of a restart | 500 seeds | a stopped node's directory copied, both started, the network split |
|---|---|---|---|
| always joint | 5 stall | 6 never become ready (16, 88, 168, 285, 350, 452) | two leaders in term 3, and both accept |
| joint only if the disk lacks the old seat (kept) | none | none of 300 | not run; it takes the same path |

The joint configuration {A, B, C} and {A, B, C'} needs C *and* C' once B is lost, and the node runs only one. If B's disk is gone,
that is for good, although only one disk was lost. Each of the six seeds lost a disk or a host; I did not trace them further.
On an empty disk the same wait is fair: that node's data is the one loss that three replicas allow.

The copies elect two leaders without any swap, because each *resumes* the seat. Two ways further were weighed and not built:

- **Let one disk answer for both seats** while the configuration is joint. That is the swap in one entry again, with the same
  assumption and more code. The old rule would also have to stay, to read old logs.
- **Trust a disk only at the address where it ran.** That stops the copy. It also stops a cluster that comes back from a power
  loss on new addresses with one node missing, which no operator's mistake caused.

Reading the joint swap again found two faults, mended in `e577c1d`. A member that had missed the end of a swap did not take a peer's word
for it, since the incoming voters were the same, and so could ask for the dead seat's vote for ever. And every member, not only the new one, was unready during the swap.

## A host that comes back, in the simulation

A twin with the host's number starts on an empty disk or an old copy, and the network splits as a node logs that the voters have changed.
The fault needs the leader to have committed the swap and a follower not to know, which lasts one message's delay.
With every swap planted to take one entry, the replicas end up differing: at seed 134 in one
build and 325 in a later one, where the other planted bugs take about 50.

Seeds with the fault made frequent passed 900 times on 3 to 7 nodes. I had left two nodes out, as for a host gone for good; there they found two stalls that any size could have:

- **A host that outlived its twin looked like an old disk for ever** (2 of 150 seeds). Peers remembered the twin's mark, which is of a later epoch.
  A voter that has caught up now moves its own mark past theirs. Making it take a new seat was the other way, but it may be needed for a majority just then.
- **A restarted node never answered to a peer's new address** (1 of 600). It had no map yet, and asked only its seeds, so it never counted a majority.
  It now also asks wherever it has been called from.

After both, 1,200 such seeds passed, and at `950f780` another 300 on larger clusters and 600 ordinary ones.

## A directory whose name was never synced
Seed 105101 of the simulation, one of 6,000, left three nodes without a leader for good, though only one had lost its disk. Another had been killed 1 ms into its first start, evidently after
`node.json` was in place and before the directory's parent was synced. Its next start found the label and synced nothing, so a later loss of power took the whole directory, with all that
the node had acknowledged. Its peers saw that, and so no answer was wrong. Every start now syncs the directory and its parent, and a test kills the first start at each step.
