# All first members found a cluster together

## The problem
A cluster began with node 0 as its only voter, which then added the others. If node 0 lost its data in between, the cluster never formed:
its peers knew of a voter with no log ([vouched-founder-never-forms](bugs/vouched-founder-never-forms.md)), or its own note forbade a second command ([forgotten-founding-never-forms](bugs/forgotten-founding-never-forms.md)).
To begin the log again had been tried, and [erased a real one](bugs/log-begun-again-erases-real-log.md). A single voter can commit what nobody else has, so no peer can say that nothing would be lost.

## Options
These were weighed by reasoning, and the last was built.

| option | why not |
|---|---|
| The command names all first members. | A bare `cluster found` and `cluster init` must go on working, and node 0 hears the nodes anyway. |
| Node 0 calls each member to install a first map, and a repeated command replaces a map that has no entries after it. | Two commands can leave two different maps at index 1, and Raft takes logs with the same index and term to be the same. |
| The first member IDs are fixed, so that any empty node can take its own from a first map. | A node that was cut off may pass that map on months later. An emptied voter would then vote with no bound. |
| The first map grants the member IDs that the nodes are offering. | |

## The design
Every node already offers a new member ID in its heartbeats, and takes it when a map grants it. So the founder only makes a first map that grants the offers of as many nodes as there are replicas, and sends it to them.
A node that takes its ID from a map of epoch 1 first writes its empty partitions, and then the log's first snapshot, which follows from the map alone. The founder does the same as the others, but before it sends the map.
It takes no new message and no new format. A node of the last release would take the ID with an empty log, and be sent the snapshot, as any new member is.

An offer dies with its process and is used once, so a late copy of the map founds nothing. The map is formed from the start, as those of `readgate up` are, and further nodes join it in the usual way.

The first disk of `cluster init` now only holds the settings. Its map lies at the same index as the real first map, and is another. So the node replaces or drops that log when it takes any member ID.
Without that, a first disk that was put back early would apply the real entries to a cluster of one voter. The simulation has this as a plant.

The script for these bugs showed a third cause. Node 0 had only been started, alone, on its first disk. Its note recorded that disk's one entry, and later counted as proof of a founding.

## What an independent test found
The founder at first sent the map before it had stored it. The other two need no founder to serve. So a founder that lost power within 10 ms came back on a disk that knew nothing,
and a repeated command founded a second cluster with two new nodes, while the first two were cut off. With a single voter that had taken the loss of a disk. The founder now syncs its log first.

That opened another gap, which the first run on real processes hit: a founder that had stored the map and told nobody needed two vouches. It now takes the map up again when a node is still making an offer that the map grants.

The founder also dropped its first disk's log in one write, and stored the map in the next. A power cut between them lost the settings of `cluster init`, and a bare command then took the defaults. One write now does both.

A node that resumed its old member ID [kept its first disk's log](bugs/first-disk-under-a-resumed-seat.md). The simulation found that later.

## The old rules
Placement, the cut, copying and the gateway each had a rule for a cluster that was still gathering its members. Only a cluster that version 8 has begun can be one, and it has no data.
So those rules went. A node ignores such a map, which it may still meet when it replays an old log. A leader whose latest map is one stops, and says to found the cluster again.

## What is left
- A founder that is emptied at the founding obeys a second command, if no node that it hears knows of the first. Its note does not show whether the others have gone on. Listing every node in its seeds prevents that.
- If two of three first members are lost within the milliseconds before they have written the map, the status asks for a vouch, as after any loss of a majority.

## Tests
`TestAClusterFormsThoughAnyFirstMemberIsEmptiedAtAnyMoment` empties each of three nodes at ten moments from 0 to 3 s. The other two must accept a commit with no command and no copy of a partition.
`TestAFounderThatLosesPowerFoundsNoSecondCluster` and `TestAFounderThatLosesPowerPassesTheFirstMapOnWhenItIsBack` failed before their fixes.
