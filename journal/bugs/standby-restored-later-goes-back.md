# standby-restored-later-goes-back

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A standby was founded with `--for-restore`, and waited. Another cluster was founded for the same backup, restored, used and lost. The standby was then restored,
and a session that had seen version 381050943044002 saw 381050939300002. All clocks were right, and the two clusters never served at once.

**Cause.** The floor was read from the clock at the founding, so [versions rose](second-restore-reuses-versions.md) in the order of foundings, and not of restores.

**Fix.** Each run of `restore` begins by raising the floor to its own time, and the sequencer's position jumps to the floor. The founding no longer reads a clock.

- A run writes every shard, also those that an earlier run has loaded. Otherwise a standby whose first restore was cut short would keep its low versions.
- A run opens the cluster only if the floor is still its own, which the leader checks. Otherwise a second run could raise the floor above shards that the first had loaded, and the first then open.
- The time is the command's, and not the node's. So a copy of the first request that a paused node wakes up with raises nothing.

**Not done.** Raising the floor as the cluster opens would leave every restored shard below it. Agents would then be shown a version that is not the stored one, and each condition, diff and history would have to translate.
It would gain only the case in which another cluster serves while the restore runs, and the first step of a restore is to stop that one.

**Siblings.**

- *A wrong clock.* A clock that was behind the backup put the cluster 51 days ahead, above the next restore of that backup. One that was far ahead could pass 2^53.
  A restore now refuses a time that is before the backup's, over a minute from the node's, or past 2095. `--trust-clock` overrules the first two, since it may be the other clock that is wrong.
  If command and node agree on a wrong time that is after the backup, nothing can be done. "It is Monday, and this is the first restore" and "it is Friday, one was made on Wednesday, and the clock says Monday" give the same file and the same clocks.
- *Going back to release 6f358d0 after a restore by this version.* By reading, that release starts a year lower, and it cannot be changed. This version could start as low, but then not above the clusters which that release put 51 days ahead.
  No floor is both above all that the release has made and below all that it will. The page on upgrading says so, and the quarantine still keeps those sessions from committing.

**Cost.** A restore that is run again takes as long as the first. It needs clocks that agree within a minute, or the flag. The last request of a restore must name its floor, so an earlier version's command cannot restore into this one.

**Tests.** `TestAStandbyThatIsRestoredLastHasTheHighestVersions` in `internal/cli/transfer` failed before. `TestARunOfARestoreOpensNoClusterThatALaterOneHasBegun` and `TestARestoreRefusesAClockThatSeemsWrong` are beside it.
