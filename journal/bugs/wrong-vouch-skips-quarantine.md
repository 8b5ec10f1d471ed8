# wrong-vouch-skips-quarantine

Status: fixed.

**Found by** a model that read the manual's caveats against the promises.

**How it showed.** Two members committed while the third was cut off. One was then lost, and the other rebooted on an older copy. Its status named `cluster vouch`, and the operator ran that.
The cluster served without the later reads and commits, and with no quarantine. A commit that rested on a lost version was accepted, and versions went back.

**Cause.** A vouch for a disk that was not known to be old counted as [no loss](../losses.md), among three or five voters. So promises 2 to 4 rested on the operator's memory.

**Fix.** The word counts for nothing in that decision. A vouch is a loss unless at least half of the voters are heard, and have run without a break since they last committed. That was already the rule for a pair, so the special case has gone.
Nothing that is stored or sent has changed, so it holds before `finalize`, wherever the node that is vouched for has this build. The nodes of `up` follow the same rule.

**What lost.** A second flag for "I am sure" would be the same word again. Ending the quarantine when the absent member returns with nothing more would not help, since the sessions have been pruned by then.

**What is left.** Commits that only the absent disk has are still lost, as the status now says beforehand. That disk's node stops when it returns, and keeps them.

**Cost.** A right vouch after a power cut now costs what a restore does: every agent starts again, issued tokens are suspended, and the record of commits begins afresh. Starting the absent member costs none of that.

**Tests.** `TestAWrongVouchLetsNoStaleCommitPassAndNoVersionGoBack` in `internal/node` failed before, at versions 7 and 8. Eight tests there now expect the floor after their vouch, with the same content.
The fault test of a vouch ends its recorded load before the vouch, since a history cannot describe a floor. It then requires that the cluster went on from no lower a position than any agent had seen.
