# slow-trust-undoes-revocation

Status: fixed.

**Found by** the model that fixed [command-through-balancer-undoes-later](command-through-balancer-undoes-later.md). It was the worst case of [slow-command-undoes-later](slow-command-undoes-later.md).

**How it showed.** A proxy held a `token trust`. The operator ran it again, and later revoked that trust. The first command then landed, and the issuer was trusted again.

**Cause.** A trust was refused only if a node had held it up. It got no stamp, and did not go by its command's date.

**Fix.** A trust is stamped. The table of tokens has `ordered`, its last version that gave or ended a trust, or retired an epoch. A command of over 500 ms is refused if that is after its date.
The check is made on the very table that the trust would replace, so a wait for the issuer or the leader is covered too. A write does not know its own version, so it stores the highest number, and the next write corrects that.

**What lost.** The table's own version needs no new field. But launchers raise it all the time, so a far operator could never have trusted an issuer.

**Siblings.** A late trust also took the place of a later and narrower one, or outlived an `epoch retire`. The same field covers both.

**Cost.** A trust takes one more round trip. Of two slow trusts that overlap in time, one may have to be run again. The field belongs to version 10, so the bug remains until `finalize`.

**Tests.** `TestATrustThatAProxyHasHeldUndoesNoRevocation` and `TestATrustThatAProxyHasHeldReplacesNoLaterOne` in `cmd/readgate` failed before. `TestASlowTrustPassesBesideALauncher` is their control.
