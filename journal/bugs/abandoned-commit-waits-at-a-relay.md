# An abandoned commit waits at a relay

Status: fixed.

**Found by** reading the gateway's rule for leaving a relay. No release had groups.

**How it showed.** A commit without a key was on its way to a relay that had stalled. Its request ended within 80 ms, on a node that had nothing else to submit. A second later the relay passed it on, and it was applied.

**Cause.** A gateway counted its relay's silence only while some request waited for verdicts. So it never left that relay, and never sent the later submission after which the leader drops the earlier.

**Fix.** Verdicts are owed until those of the last submission have come, whether or not anybody waits for them.

**Test.** `TestACommitWithoutAKeyThatARelayPassesOnLateIsNotApplied` in `internal/node`.
