# cancelled-retirement-lands-later

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** `epoch retire` hung at a paused node, and was stopped with Ctrl-C. When the node resumed, the epoch was retired, which nothing undoes: 6 times of 6.

**Cause.** Each handler had to ask for a context that looks at its client, and this one did not. The write of the table of tokens had no way to look either.

**Fix.** The router looks for every route, before the handler begins, and gives every handler that context. The table's write looks again before it is sent. See [late-operators](../late-operators.md).

**Siblings.** `token resume`, `token trust`, `token retire`, `epoch begin`, `cluster vouch`, `cluster found` and a rotation's steps. The last three are passed on to one node, which may be the paused one, so that must first answer a ping.
A revocation still goes ahead, as the safe side.

**Tests.** `TestNoRouteBeginsAChangeOnceItsClientHasGone` in `internal/cli/transfer` goes through the server's own table of routes.
`TestAChangeOfTheTableThatIsGivenUpIsNotMadeAndEndsNoOther` in `internal/server/access` and `TestACallThatIsGivenUpDoesNotWaitAtAPausedNode` in `internal/net/rpc` cover a later hang-up.
