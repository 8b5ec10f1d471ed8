# KB21

Status: narrowed, still open.

**Found by** the project's own work on [old disks](../old-disks.md), which chose these waits.

**How it shows.** A majority of the members is up with sound disks, and answers 503. It says for which node it waits, and serves once that is back. No answer is wrong.

| case | the history that looks the same, in which serving loses a commit |
|---|---|
| All lost power, and one member stays away. | A and B commit while C is cut off. A's disk is put back to before that, and A and C start. Both have the same disks, and hear the same, as if A had only lost power. |
| One of a pair crashes, and the third returns. | A and B are the pair, and C has no vote. To A, a B that has crashed looks like one that is cut off. If either could leave the pair on its own word and go on with C, the other, after a reboot, could not take a reply from an old copy of it as proof. |
| With five replicas, a third reboots while two are down. | C, D and E commit while A and B are cut off. D and E stop, and C comes back on an older disk. |
| A second member is lost while an emptied one is being swapped for its new ID. | The old ID is gone, and the lost member may have committed the change or not. Of the old voters, only one of three is left. |
| One of a pair loses power while the other is stopped cleanly. | A's stop gives C its vote back. C returns, commits with B and is cut off. B's disk is put back to before that, and A and B start. See [its own record](pair-needs-absent-member.md). |

**What is fixed.** The second case no longer shows after a clean stop, and with `--note-file` nor does the first: see [clean stops](../clean-stops.md).

**Why it stays.** In the first case no rule can tell the two histories apart, and we keep the promise that a minority may come back with old disks.
The third is the same until the first absent member has been left out. From then on a commit is on three of four voters, so the two that stayed up have it, and a proof from them alone may exist.
But their replies alone are no proof. Let D lead, and have C's acknowledgement of an entry that A and B lack. C reboots on an older disk, and takes its bound from A and B. The entry then reaches A, and commits.
If A's disk is put back next, and A takes its bound from B and C, those three elect a leader without the entry, though only two disks of five were old.

**An attempt that failed.** We had thought that closed if C answers for nobody's short proof until it has an entry from a later term. We played that rule by a script on four nodes of the Raft library, and it lost a commit with two old disks:

1. D stands many times, and only its pre-votes get through. In term 9 it gets C's vote, while A and B are in term 1.
2. C comes back on an old disk, and takes its bound from A and B. A is elected in term 3, and C stores its first entry.
3. B lacks that entry, gets D's delayed request, and votes for it. D now leads in term 9.
4. B comes back on an old disk, and takes its bound from A and C. A, B and C commit in term 5.
5. D is heard again, and commits another entry at the same index.

The exploration would not have found this even with four nodes, since its elections are one step. A stricter rule, that C must have seen a *commit* in a later term, stops this history.

**The stricter rule loses a commit too**, with one old disk, when the absent member comes back. A to D are the voters, D leads, and E is added by joint consensus. We played this by a script on five nodes of the Raft library, not on Readgate's own:

1. The entry that begins the change commits on A, C and D. A does not hear that it has, and B lacks it.
2. D appends the entry that ends the change, and then a write. C and E acknowledge both.
3. C comes back on an old disk. A and B have stayed up and know only of four voters, so C takes its bound from them. That ends before the write.
4. The entry that ends the change reaches A, and commits. Now three of five are enough, so the write commits on D, E and C's earlier acknowledgement.
5. A, B and C elect A, which commits another entry at the write's index.

C answers for nobody's proof here, so the rule never applies. Today C must hear D too, whose log has the write; with that bound the script elected nobody.
A further condition would stop this history: no short proof from a voter whose log has a change of the voters that it has not applied. Replies do not say that, so it needs a new field.
With the voters fixed, a short search on paper found no history that beats the stricter rule. That is no proof, and we did not look at a second host. Three rules in a row have now looked safe and were not.
A short proof would save one vouch, and only when three members of five have failed and one of them has been away for a minute.

The second case is the price of forming a pair. If A could go on with C while B is away, then A and B could not serve after a reboot without C: A's disk might be from before it went on with C. So one of those two waits has to stay.

We looked at whether [tenures](../hosts.md) end the fourth case, since with them an empty disk could be swapped in one entry too. That would only move the window. Until the swap has committed the old voters decide, and two of those three are gone.

**What is left to try.** No fix that is known to be safe. The first two cases, the last, and the third in its first minute, cannot have one.

**What a user can do.** Start the node that `cluster status` names. If it cannot start, vouch as the status says, or join a new host with its number.

**Tests.** The four in `internal/node/waits_test.go`, which are marked as expected to fail.
