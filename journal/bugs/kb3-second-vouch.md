# kb3-second-vouch

Status: fixed.

**Found by** reading [the journal](../old-disks.md#two-ways-to-wait-for-ever), and shown on real processes by the independent test of hosts and membership, by a model.

**How it showed.** Of five members, three had some commits. After a loss of power one of those was gone, and one had an old disk. The operator vouched for three nodes, and the status asked for two of them again, in the same words.
Doing so lost the commits, though a running node had them all.

**Cause.** A second vouch dropped the node's bound. That had been added so that a longer log which nobody can vouch for does not hold the cluster up for ever.

**Fix.** A vouch never lowers the bound of a sound disk, nor that of any disk a second time. It answers that nothing was changed.
The status names the nodes that have the longer log, and its `command` is the vouch for the first of them. Giving the log up takes `--give-up-longer-log`.

**Siblings.** Two other vouches could give up more than the operator knew. One was repeated for a disk that has forgotten, after the node with the longer log had fallen silent.
The other was the first for a node that already had a bound from its note or from all voters. Both now need the flag.

**Cost.** A script that vouches twice must add the flag, if that is what it means.

**Tests.** `TestVouchingAgainGivesUpNoLongerLog` in `internal/node`, and two scripts in `internal/core/rejoin`, one of which had asserted the old rule.
The report's script expected service after the second vouch, so we had it then run the command that the status names. In that form it loses the commits with the earlier build, and keeps them now.
`TestDoingAsEveryStatusAsksLosesNoCommitThatARunningNodeHas` follows the report step by step: it vouches again for every node that asks, and then needs all 20 commits.
Since every vouch quarantines, the script's probe got 410, and its check of versions could not fail. Its replacement resets the probe's session first, and demands the last acknowledged content. It passes.
A second reader, a model, found it stricter on loss. It does tolerate a quarantine after a vouch that has lost nothing.
