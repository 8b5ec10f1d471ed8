# slow-disks-fail-reads-with-tokens

Status: fixed.

**Found by** the independent test of the fixes to tokens and slow disks, by a model.

**How it showed.** With syncs of 600 ms, half of the GETs that carried an issued token got 503 on a quiet node where tokens are optional. They took 3.5 s or more, against 2.1 s without the token.

**Cause.** Such a node fetched the table of tokens only for a request. That request first spent 250 ms on a fetch that could not finish, then made another, and only then began its own rounds.

**Fix.** A node that has met a table keeps its copy fresh in the background, as one that requires tokens does. And a request whose copy is too old to use skips the short fetch.

**Siblings.** The background fetch gave up after 1 s, which is less than a slow round, and then rested for 1 s. So nodes that require tokens had the bug too. It now has as long as a copy is trusted, and the second is counted from its start.

**Cost.** A node that has seen an issued token makes one read a second for as long as it runs. Its very first request with one still waits for a round.
Once a round takes over 1.25 s, which is half the time that a copy is trusted, requests with a token again wait for fetches.

**Test.** `TestARequestDoesNotWaitForTheTableOfTokensWhereRoundsAreSlow` in `internal/server/httpapi`, which failed for both kinds of node. The finder's script had no 503 in two runs of six GETs, which took 2.1 to 2.3 s.
