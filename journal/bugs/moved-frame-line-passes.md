# moved-frame-line-passes

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** A board in YAML had indented tasks. Ann moved T1 under `ann:` and Bob under `bob:`. Both got 200, and her claim was gone.

**Cause.** Indented items are frame, and the frame's digest was a sum over its lines, which no move changes.

**Fix.** The digest is a chain over the frame's exact lines. In JSON it stays a sum, since members have no order. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** Making entries of indented items would let such boards merge. But a list of frozen systems above a board would then no longer stop anybody, which it does today.

**Cost.** Any change of a board whose tasks are all indented stops the other agents.

**Test.** `TestTheFrameIsComparedInItsOrder` in `internal/gateway/merge`.
