# Going on with a log that may be short

## The problem
When most members' disks are gone, a vouch lets the cluster go on with the survivor's log. That loses a second, where a restore loses everything since the backup. But the lost entries hold reads too,
and [a stale commit was accepted](bugs/site-failover-accepts-stale.md) in both runs of a trial. A restore had solved this with its quarantine. We call a vouch that needs the same a **loss**.

## Which vouches are losses
| vouch | a loss? | why |
|---|---|---|
| for a disk that has forgotten nothing, among three or five voters | at first no, and now as for a pair | It keeps its own promises only if the operator is right. |
| for an empty or old disk, if the voters that are empty, old or silent make a majority | yes | They may have committed among themselves. |
| that gives up a longer log | yes | |
| for one of a pair | unless the other has run without a break since they last committed | The other has every commit, but nothing would show it to be an older copy. A process that has never stopped cannot have had its disk put back. |

The usual vouch follows a power cut and loses nothing, so we first spared it the quarantine, in which every agent has to start again. But [a wrong one then let stale commits pass](bugs/wrong-vouch-skips-quarantine.md).
Now any vouch is a loss unless at least half of the voters have run without a break.

## What each promise needs
| promise | what was lost | what is done |
|---|---|---|
| Acknowledged commits survive a minority. | commits | Nothing can bring them back. A majority was lost. |
| Reads are current at an accept; no accept without a complete read set. | reads of any session | Every stored session is pruned, and one that the survivor never heard of counts as pruned until the quarantine is lifted. |
| Versions never go back. | positions that agents have seen | The position jumps to a floor taken from the clock, and each shard shows the floor until it is next written. |
| A key has one outcome. | outcomes | Those that the survivor has are still replayed. A lost key's retry gets 410, since its session is pruned. Its effect was lost with it, so after a reset it can run once. |
| A revoked token stays revoked. | revocations | Issued tokens are suspended until an operator resumes them. |

We first thought that switching on the restore's flag would do. It does not: that flag covers only sessions which the replicas do not know, and a restored cluster knows none.
The ordinary cutoff does not do either. It spares a session with no reads, and one that was reset, or has just committed in scope `commit`, has none but the lost ones. So the cutoff gained a form that spares nothing.

A restore rewrites every shard, so only absent ones lay below its floor. After a loss most shards do. Rewriting them all would keep the cluster down for as long as a restore does, so the gateway shows the floor, and takes it in conditions and diffs.

## How the leader comes to know
The node that is vouched for is empty, so it is never the one elected. These were weighed by reasoning.

| option | why not |
|---|---|
| The command asks the leader for a quarantine afterwards. | Agents are retrying all the time, and get in first. |
| The node tells the leader from memory. | All may lose power once it has caught up, and before the quarantine has committed. Its disk then passes for sound. |
| A counter or a time, compared with the map's. | An empty node does not know the last value, and a slow clock would skip a quarantine. |
| **A random ID in the roster, and a list of covered IDs in the map.** | Chosen. The roster is already stored before any vote, and travels with every Raft message. It costs a byte a message, and ten more for each loss. |

A leader that knows an ID which its map lacks does not open for business. It commits one batch first, with the new map and a cutoff for each partition. So no gateway ever gets a verdict under the old settings.

The ID enters the roster only when the node uses the vouch. Otherwise a vouch on the wrong side of a cut would put a sound cluster in quarantine once the cut healed. Until then it is in the node's note, beside the claim that it belongs to.

Two vouches for one lost site can thus cause two quarantines. The simulation met that in one of its first hundred seeds: the survivor was elected with one vouched node, the other took its seat 50 ms later,
and a session that had been reset in between got 410. The leader cannot skip the second. It might itself have been cut off and outvoted since the first, by members that were then lost, and a random ID does not say when its vouch was given.
The simulation had assumed one quarantine. It now allows one for each vouch, and fails a 410 after a reset unless the floor has moved again.

## Nodes that remember the lost entries
A node that is no member may have applied them, or have them in its cache. The check that stops a replica with another history compared its position with the next batch's range,
and the batch with the jump spans every lost position. So that batch has a check of its own, which a partition that has just been copied must pass too.
Our first check looked for the loss in the batch's map. A test then had a restarted node serve a lost commit: the feed to other nodes leaves the map out. It now goes by the batch's cutoff.
A node whose gateway has had a verdict from among the lost positions exits, and is sound once restarted. Emptying each of its caches in place would have been more code, for an event this rare.

## Two races with the map
A restored cluster is born in quarantine, so an old map only ever erred on the strict side. Now a quarantine can begin while nodes run. A replica on a node that is no member gets the log by one path and the map by another,
and for a moment it would have shown an unknown session as new. It now also goes by the cutoff that it has applied.

The simulation found the other race, in 3 of its first 150 seeds, and restores had it too. A commit took its view in quarantine and was judged after the lift. It got 410, too late to keep its session pruned, and the next commit got 200.
Such a commit now takes a new view.

## What is left
- A change of settings or a removal that was lost is undone without a sign. The vouch's output says to check.
- An agent that only the lost entries knew, and that stays silent until the quarantine is lifted, can commit on its lost read. Lifting is the operator's word that none is left.
- The floor rests on the leader's clock, as a restore's rests on the command's.
- If replicas on other nodes have saved lost entries, those nodes stop with 78. Where that leaves a partition with no replica, only a backup helps.

## Tests
The trial's steps, on real processes, now end in 410. Six mechanisms were each taken out in turn, and each made a test of whole nodes fail: the loss in the note and on the disk, the exit of a gateway, both races, and the suspension of tokens.
The simulation ends about one run in six with the loss of a site. It found both of its planted bugs in seed 5.

Its checker cannot describe a version that no commit made. We weighed translating each floor back afterwards, but a commit of unknown outcome makes that a guess. So the simulation's build hides the floor until the site is lost, and until then no vouch loses anything.
