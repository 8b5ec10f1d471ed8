# slow-command-undoes-later

Status: open.

**Found by** the model that fixed [command-through-balancer-undoes-later](command-through-balancer-undoes-later.md), from what [the earlier fix](../overtaken-commands.md#what-is-left) had left.

**How it shows.** A proxy holds a `token trust`. The operator runs it again at another node, and later revokes that trust. The first command then lands, prints its token, and exits 0.
The other commands on tokens and epochs, `cluster lead`, `cluster vouch`, and the changes of the cluster that cannot be taken back can land late in the same way.

Two narrower cases lose an operator's write. A slow command's last try on a shard that is written all the time names no version, so it can undo a command that lands during that one commit. And a slow `import --force` can undo a later import that wrote nothing, if that comes between its check and its commit.

**Cause.** These commands are refused only if a node has held them up. They do not go by their command's date.

**What was tried.** Nothing was built. The table of tokens has one version, and launchers write it all the time. If any write to it overtook a slow command, an operator who is far from the cluster could never run one.
So the table must first record when an operator last took a right away, which changes its format. A vouch has no trace to compare with, and to refuse every slow one would keep that operator from mending a cluster.

**Test.** `TestATrustThatAProxyHasHeldUndoesNoRevocation`, marked. The two narrower cases have none.
