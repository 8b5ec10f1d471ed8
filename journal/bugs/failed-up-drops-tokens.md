# failed-up-drops-tokens

Status: fixed.

**Found by** the independent test of the fixes to the commands and proxies, by a model.

**How it showed.** An `up --tokens optional` failed on a busy port. The next plain `up` no longer required tokens.

**Cause.** `kept.json` was written while the flags were read, before the ports were checked.

**Fix.** It is written with the cluster's record, after every check.

**Siblings.** That record was the same mistake, in [failed-up-changes-cluster](failed-up-changes-cluster.md).

**Cost.** None.

**Test.** A new step of `TestUpRequiresTokensUntilItIsToldOtherwise` in `cmd/readgate`, which failed before.
