# Two processes with one node's number

## The problem

A node was known by its number and its address. An independent test by a model broke that in seven ways, each with its own file in [bugs](bugs/replaced-host-second-leader.md).
In the worst, the documented way to replace a lost host ended in two leaders and a lost commit.

There are two questions, and we had one weak answer for both: "the first host that I heard, until it has been silent for 2 s".

1. **Who holds a member ID's vote?** A proof from every other voter bounds what the ID *has* promised. It did nothing about a process that goes on making promises under it.
2. **Who answers for a node?** A host that had lost its place could pass for the member whose disk is lost, or draw off its messages.

## The options

| option | verdict |
|---|---|
| Swap a resumed ID for a new one at once, before any voter is added | Not built. A node runs one ID at a time, and a pair needs the old one for every entry of the swap, so a pair could never do it. With three voters it leaves the time until the swap open, and makes every reboot a joint swap, [which stalls](restarts.md#one-way-to-swap-or-two). |
| Know a host by its key | Kept, for the second question. It does not answer the first: a cloned machine has the same key, and `up`'s nodes have none. |
| Know a host by a number in its directory | Not built. An emptied directory would be a new host, and an old copy then a replaced one, though both must simply start. |
| **A fencing token, which voters store before they reply** | Kept. It is the promise of Paxos's first phase, made about a node's number. |

## Tenures

A process that has no note takes a **tenure** above all that it knows, and names it in every heartbeat, reply and Raft message. A voter stores the latest that it has granted for each other voter, and refuses
earlier ones. Its reply counts toward a proof only once the grant is on its disk. A proof needs every other voter, so after it no other process with that number is in any majority.
A process that finds itself refused stops Raft, takes a later tenure, and has to prove its disk again, like one that has rebooted.

Safety does not depend on which tenures a voter grants, so that can go by the clock. A later tenure is granted to the address that the map or the disk has for the node, and to any other once the node has been silent for 2 s.
It is granted only to a process that [can use it](bugs/waiting-host-voids-proof.md), and [the note keeps it](bugs/old-disk-forgets-grant.md) as it does any other promise.
A tenure starts from the wall clock only to save a refusal at each start.

## Keys

Each `join` makes a key, and the map records its hash with the node. When the map takes a report with another key, it lists the old one as replaced. Every node stores that list and the removed numbers, and passes them on in its replies.
A directory of format 4 or 5 needs nothing: the key is in `node.pem`, and the map records it at the first report.

Only a committed map bars a host. We first meant a voter to bar the old key as it granted the new one a tenure. But then a host that was joined by mistake, and a cut of 2 s to one peer, would have ended a sound member for good.

## Seats

A reply from an empty or old disk stands for the one disk that a proof may do without. So it must come from the member's own host, and a node that has rebooted has no map to tell which that is.
We first went by the addresses that a node stores to find its cluster. Those had [no keys](bugs/new-key-proves-old-disk.md), and [left out a voter](bugs/nodes-never-ready-in-rare-seeds.md) whose place was going to another.

The roster now has each voter's **seat**, which is its key and address, as of one map. Replies pass it on, and the later map wins.
We first built a set of all keys that had ever had a member ID, which needs no epoch. It lost, since addresses change back and forth, and needed the same cure.

## What we got wrong on the way

- **The grants first travelled in the map**, which the leader wrote before any change of voters. The exploration lost a commit after 527,373 worlds: a third voter was already being added when the twin was granted its tenure,
  and learned of the commit from a reply, without the map. The grants now go with every reply and Raft message, and the map has none.
- **A grant is a write to the log, and such writes move the disk's generation.** A start makes up to one for each voter, so a slightly old disk would have caught up with what its peers remember. Those writes leave the generation alone.
- **A host that was waiting for a live node's number granted itself its tenure**, and would have told the live one, had that ever called it. A node now learns of its own grant only from a peer.
- **The swap in one entry was unsafe beside a copy**, as a model's review of the design had suspected. The copy's disk "has run the old ID", and so has the original's. A test showed both sides commit. The follower that has the entry now has the grant too.

## The exploration

The model in `internal/core/rejoin` has a second process with node 0's number, on a copy of its disk or an empty one, which may start at any moment. Voters grant whatever they may. After a restart or a refusal the cluster must heal with either of the two turned off.

| scope | worlds |
|---|---|
| one of two: 2 elections, 1 restart, 1 refused process that comes back | 721,118 |
| one of three: 2 elections, 1 that comes back | 124,805 |
| one of three: 1 election, 1 restart | 423,351 |
| a pair that become three: 2 elections | 638,869 |
| one of three, and a peer's disk is put back: 2 elections, 1 restart | 2,162,305 |

It has to refute five simpler rules: no tenures, grants in memory only, grants that are not passed on, grants that the note leaves out, and counting an empty stranger.
The twin counts as the one disk that may be lost, except in the last scope: there a peer's may be put back while the twin is empty, or once it has its proof and has caught up.
The model has no keys, and no cluster that begins with one voter. The simulation has both.

## The simulation

A twin may now run a copy of the directory as it is, with the same key or a new one, and the other nodes may restart as it starts. A replaced host may keep starting after its successor is whole. A cluster may begin with node 0 alone, whose first disk is put back later.
With these faults made frequent, about 1,000 seeds ran after the fixes that the bugs' files describe, with no failure that came from them. Four failed for other causes: three in the read rules or their checker, and one by a panic of Pebble at a failed sync.
With the tenures planted away, seed 80 of that mix failed, and with the founder's guards away, seed 3.

Two runs of 130 s on real processes put clones, copies and empty replacements beside a running node, with splits and reboots, under load. In 23 such rounds and 6,434 accepted commits no commit was lost or stale, and the cluster was ready within 3 s of each round's end.
