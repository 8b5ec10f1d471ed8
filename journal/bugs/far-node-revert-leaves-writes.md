# far-node-revert-leaves-writes

Status: fixed.

**Found by** the independent test of the operator's tools, by a model. It was never released.

**How it showed.** At a node that lagged by 150 ms, `revert --session` ran 20 ms after the session's last write. It said that someone else had changed the shard, left the text, and exited 0. `trash purge` just after `rm` likewise left the entry.

**Cause.** A slow command [leaves what came after its date](../overtaken-commands.md). But that date is only a lower bound, and is early at a node that lags. Elsewhere an early date refuses a command. These two took it for the truth, and reported success.

**Fix.** Both say that the change *may* have come later, and exit 1. Run again, they finish.
An upper bound would spare some of those failures. But a node has one only for a request that waits for the leader, and a command's first request mostly does not.

**Cost.** A slow `trash purge` of a whole trash exits 1 if agents deleted something while it was listed. It still purges all the rest.

**Test.** `TestASlowCommandFailsIfItLeavesWhatMayHaveComeBeforeIt`.
