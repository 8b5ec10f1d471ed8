# slow-command-undoes-later

Status: open.

**Found by** the model that fixed [command-through-balancer-undoes-later](command-through-balancer-undoes-later.md), from what [the earlier fix](../overtaken-commands.md#what-is-left) had left.

**How it shows.** A proxy holds an `epoch retire`. The operator gives it up, and issues a token in that epoch. The first command then lands, ends that token, and exits 0.
`epoch begin`, `token resume`, `cluster lead`, `cluster vouch`, and the changes of the cluster that cannot be taken back can land late in the same way. [`token trust` no longer does](slow-trust-undoes-revocation.md).

Two narrower cases lose an operator's write. A slow command's last try on a shard that is written all the time names no version, so it can undo a command that lands during that one commit. And a slow `import --force` can undo a later import that wrote nothing, if that comes between its check and its commit.

**Cause.** These commands are refused only if a node has held them up. They do not go by their command's date.

**What was tried.** The table of tokens now says when a trust last changed, which mends `token trust`. For these nothing was built.
A retirement would have to give way to any token that is issued in its epoch. A launcher that has been taken over could then keep a far operator from ever retiring it.
A vouch has no trace to compare with, and to refuse every slow one would keep that operator from mending a cluster.

**Test.** `TestARetirementThatAProxyHasHeldEndsNoLaterToken`, marked. The two narrower cases have none.
