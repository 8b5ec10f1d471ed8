# polling-agent-crashes-nodes

Status: fixed.

**Found by** the independent record of nine nodes under load, by a model.

**How it showed.** An agent polled one shard with `If-None-Match` at two nodes by turns. The tenth poll crashed its node, and the eleventh the other, every time. Diffs did the same.

**Cause.** Past eight [grounds](../undoing.md) the oldest two become one, whose server is `SeveralServers`. A shortlist took that for a node. It had the number that a roll call uses for a canvass, which then followed a nil pointer.

**Fix.** Such a ground has all nodes asked, as an unnamed fetch does, and the canvass has a number of its own. Nothing stored or sent changes. The script passes on three and five nodes, and with diffs.

**Siblings.** With only the number changed, the second test showed a wrong accept. A commit on such a ground asked no node about it, and missed a take-back.

**Cost.** Such a session's polls and commits ask every node, and wait for a slow one, since any may have served one of those fetches.

**Test.** `TestAgentCanPollAtTwoNodesByTurns` and `TestCommitHearsOfADropThoughOneGroundStandsForSeveralNodes` in `internal/node`.
