# issuing-starves-revocation

Status: fixed.

**Found by** the independent test of access and tokens, by a model.

**How it showed.** While 48 launchers issued tokens, a sound cluster answered 503 to many revocations, and to over a third of the issues.

**Cause.** Every request rewrote the whole table, and started again at once if another had come between. All but one of each round's attempts were wasted.

**Fix.** A node has one write of the table under way, with all the changes that have gathered meanwhile. After one that has landed it pauses for eight times as long, or a second at most, so that
the other nodes can land theirs. A node that has lost a race tries again at once.

**An attempt that failed.** At first every node paused for a random time of up to four writes, whether it had won or lost. The test then starved one node in about one run of five: a loser has to fetch the table too, and the pauses were often shorter than that.

**Siblings.** A table past 4 MiB refused a token with advice to split a shard. It now says that the table is full, and refuses only the tokens that do not fit, so revocations in the same write go through.

**Cost.** A client that issues tokens one after another waits out the pause each time. The nodes still race, so progress is likely and not certain.

**Tests.** `TestRevocationsGetThroughWhileEveryNodeIssuesTokens` and `TestAFullTableRefusesTokensAndStillRevokes` in `internal/server/access`.
