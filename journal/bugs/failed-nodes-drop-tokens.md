# failed-nodes-drop-tokens

Status: fixed.

**Found by** reading the fix of [failed-up-drops-tokens](failed-up-drops-tokens.md), by a model.

**How it showed.** An `up --tokens optional` passed its checks, and then its node could not start. The next plain `up` no longer required tokens.

**Cause.** `kept.json` was written before the nodes were started.

**Fix.** A run that drops `--tokens required` keeps it in that file until its nodes are ready. One that adds it still stores it before they start, so a run that fails or is killed leaves the stricter of the two.

**Siblings.** The cluster's settings and its number of nodes may also change in a run that then fails. Nodes that did start have acted on those, so they stay.

**Cost.** None.

**Test.** A new step of `TestUpRequiresTokensUntilItIsToldOtherwise` in `cmd/readgate`, which failed before.
