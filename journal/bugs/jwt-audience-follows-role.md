# jwt-audience-follows-role

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** Two holders were trusted for two audiences. An account changed roles, its issuer derived the audience from those, and the running agent moved to an empty session.

**Cause.** [The earlier fix](refreshed-jwt-changes-holder.md) took the audience to be lasting.

**Fix.** It no longer is. Two holders of one issuer must differ in `sub`, `azp` or `client_id`. `token trust` refuses any other pair, and a JWT that fits both of a pair from release 9 gets 401.

**What lost.** Leaving old pairs alone would leave them the bug. Refusing them only after `finalize` would stop a fleet at the one step with no return.

**Cost.** Such a pair must be replaced before the upgrade.

**Test.** `TestAnAudienceChoosesNoHolderOrSession` in `internal/server/access`. It replaces a test, and two rows of another, that set up such a pair and expected each audience to get its own holder.
