# A bundle that no holder has

## The problem

A bundle is named once two of three holders have it. If both lose their disks before the third has it, every replica that still needs it stops at that entry.
No promise covers the loss of most disks. But without groups a cluster [goes on](losses.md) after two of three zones are destroyed, in quarantine, and loses only the end of its log.
The design for groups said that only a restore helps. That would lose hours where a vouch loses moments.

## If a replica has got past it

A node whose replicas have stopped, after every holder has denied having the bundle, reports that it is blocked. The leader then counts it as having saved as much as its partition's best replica, and cuts the log.
The blocked replica copies that one, like any that is behind the cut. Before this, it held the cut back until the log was over its budget, which on a quiet cluster is never.

## If none has

| option | outcome |
|---|---|
| Restore a backup | Always possible, and still the last resort. |
| Skip the bundle, and keep the later entries | Not built. It loses least. But later deltas rest on the lost versions, and a partition that had applied its part would show half of a commit. |
| **Give up the log from that entry on** | Kept. What remains is a prefix of the order, which is just what a vouch's loss leaves. |

`readgate cluster give-up-bundles` reuses that loss. The entries stay in Raft's log, and members feed them as empty ones. The quarantine, the floor and the exit of every node that has served them were there already.

- **The loss goes through the map, and not the roster** as a vouch's does. A leader that stored it alone and then died could bring it back days later, after the lost directory had been put back, and take back all that time.
- **The quarantine begins a new term.** A gateway looks for a loss before it follows a leader. Within one term it could get an answer from beyond the loss first, and keep its cache.
- **The leader refuses unless every partition has a blocked replica at one and the same position.** A replica cannot go back, so one that is further on would be useless afterwards, [and so would its node](bugs/give-up-strands-every-node.md). Then only a restore helps.
- **It refuses while any holder has not answered.** The operator starts that node on an empty directory, as for a vouch.

It is never automatic, since it loses acknowledged commits and a directory may still be found.
