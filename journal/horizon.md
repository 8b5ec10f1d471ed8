# Where old versions end

Chosen: **a horizon for each partition, in the log. It ends a promise and erases nothing. Every node that leaves a partition is its custodian.**

## The problem

Each node trimmed by itself. So when its peers denied having an old blob, a replica could not tell "trimmed" from "only on a node that is down", and it guessed.
Four mechanisms made the guess better: shelving, writing a removed node off, ignoring denials from replicas that were filling, and a shortcut that let a move end with no custodian. Each left a bug:
[one](bugs/started-last-holder-erases-old-versions.md), [two](bugs/lagging-replica-ends-custody.md), [three](bugs/lost-list-blocks-replay.md).
On six real nodes, two last holders were removed while down and started 45 s later. That lost 16 and 18 of 300 versions, with no disk lost.

## The options

| option | verdict |
|---|---|
| Never give an old blob up | Tried as a patch of ten lines, and lost none of the 300. But a replica then waits for ever for what its peers have trimmed |
| Ask the peers how far they have trimmed | Not built. It needs no new format, but the peer that has trimmed furthest may be the one that is down, and what it said is lost in a restart |
| A logged horizon, to which all replicas trim | Not built. All would have the same history. But one node with a full disk would erase that of the others, as would giving up one version from a minute ago. A node that had missed a snapshot's hold would break the backup |
| **A logged horizon that only permits trimming** | Chosen. Each node trims by its own budgets as before, once the log has a horizon that allows it. Behind the horizon a replica still fetches what its peers have, and gives up at the first denial |

A node trims as soon as the sequencer has acknowledged its horizon, and does not wait to apply it. So one that lags can still make room. No replica has to agree, so an absent one fills no disk.
Without a log nothing is trimmed, but nothing is written either. A log that is over its budget refuses reads and commits, and still takes horizons.

## Lost bodies

If every replica and custodian denies a blob, twice in a row and for over three seconds, the replica logs a horizon past it. To wait for an operator there would keep a node unready for a body that nobody can bring back.
`cluster give-up-versions` only takes one silent node out of "every". It could have ended that node's custody instead, but that would also give up current versions.

The shelf had no bound, and the list of missing blobs has one. Without the shelf, blobs that only an absent node has would fill the list, and the search for the others would never go on.
So those beyond the list's room are counted as unlisted again, and the next search waits 30 s, or until one of the listed can be had.

## Custody

A partition's `Since` now also changes when a move ends. A replica that sees a new one notes the log's position, and is whole only once it has every blob up to there. So a lagging replica's word counts for nothing.
As no move can erase a body any more, a move in place of a gone node may always end after the first stage.

"Every replica" needed one exception, which I found by reasoning. A full node takes no bodies, so it cannot become whole. If three full nodes each lack a few, none could erase what it had moved to a new fourth, and they would stay full.
A full replica is therefore not waited for if another is whole.

## Before version 9

Builds for version 8 know no such event, so until `finalize` each replica moves its own horizon, and a removal still writes a node off. The other guesses are gone there too: a replica gives a blob up only when all deny it.
It may thus wait, unready, for what its peers have trimmed while a third node is down. The report's `Shelved` stays for those builds, in both directions.

## The price

- Removing a lost last holder takes a second command, and the replicas that wait for it are not ready.
- A removal also waits while another replica of the node's partitions is down and has not been replaced.
- Each move ends with one more change of the map, and a node that is trimming logs one operation a second.

## What was run

| run | result |
|---|---|
| The six nodes above, once | 0 of 300 versions were lost, and both removals ended |
| Seven nodes of both builds with a budget of 3 MB, under writes: one killed and removed, one emptied, then `finalize`. Twice with the old build leading, once with the new | All became ready, and each ended within its budget |
| The same clusters: two last holders killed and removed, and given up 50 s later | The removals waited, the status named both nodes, and all were ready 5 to 6 s after the command |
| 72 seeds, whose audit now reads every version back to the horizon from every replica | None failed. Seed 1 finds a replica that trims without the log |

Seeds seldom have a last holder, so scripted tests look for the three plants that need one.

## An independent test

A model that had written none of this then ran each of these once, on real processes. None lost a version.

| run | result |
|---|---|
| Seven nodes, 10,000 old versions, and two last holders down. The third replica was drained and removed meanwhile, and then one holder returned | All were ready 2 s later. Three removals ended, and every version was read back |
| Custody made before `finalize`, every live node taken back to the old build, one holder started, all upgraded again, and `finalize` | All 600 old versions were read back |
| Three disks of 600 MiB filled until writes were refused, and two nodes added | Writes passed after 11 s, and the full nodes were ready after 47 s |
| No leader for 55 s, with nine times the budget of history | The disk did not grow. It was trimmed 10 s after the log was back |
| Before `finalize`, an idle cluster with a budget of 2 MiB: one node returned after a trim, while another was down | It served, but was still unready after 100 s, for 20 trimmed blobs. The old build was ready in 3 s. That is the price named above |
