# vouch-or-founder-beside-another-host

Status: narrowed, still open.

**Found by** the author of [the fixes for hosts](../hosts.md), a model, by reasoning. Tests of whole nodes have since shown every case.

**How it shows.** Two sides of a cut both serve, and one lacks the other's commits:
- after a vouch for a new host, while the old one still runs and a second voter is away, or in a cluster of two has a vouched successor too;
- with `--trust-disks`, if a directory and its copy both run;
- if each side of a pair has an empty clone of the other node, with its name and its key;
- if a copy of node 0's directory from before any other node joined meets only new, empty nodes.

**Cause.** In the first two an operator's word takes the place of the proof that fences off the other process. In the third, each side sees a member whose disk was emptied. In the last, the nodes see exactly what they see when a cluster is founded.

**What is fixed.** `--trust-disks` is gone: it first held only at the disk's own address and key, and still lost a commit to a volume's snapshot. An emptied node of a pair [waits for a vouch](replaced-host-leads-emptied-peer.md), so empty clones serve nothing.
A new host that asks for a vouch while a voter is away now says that the old one must be off, which helps and is no fix.

The founder's case is closed: [only a command founds a cluster](../founding.md), and `TestTheFoundersFirstDiskAmongOnlyNewNodesLeavesOneCluster` passes.

**What remains.** The serving side has the same disks and hears the same messages in both histories.

| case | the history that the vouch is for | the one that looks the same |
|---|---|---|
| vouch | The hosts of B and C are destroyed. A new host joins as B, and the operator vouches, so that it and A go on with what A has. | B and C are only cut off from A, and commit with each other. |

This is a trade-off, and no impossibility. No promise covers a cluster that has lost two of its three members, so the first history could be refused. The independent test of the fixes to copied directories and continuous backups, by a model, pointed that out.

**Attempts that lost.** These were weighed, and not built.
- Refusing the vouch whenever the old host and the absent voters could be a majority would close the first case. It would also leave only a backup after the loss of two hosts, and so lose every commit since, where the vouch loses almost none.
- Tenures cannot help there: B and C never hear from anyone who has granted one.

**Tests.** In `words_test.go` and `newkey_test.go` of `internal/node`. The tests of the clones showed the bug before their fixes, and that of the vouch is marked as expected to fail.
