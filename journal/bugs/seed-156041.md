# seed-156041

Status: fixed.

**Found by** a fresh seed of the simulation.

**How it showed.** In a run with no faults, a `stale_read` named a read of a folder's feed, though nobody had written there.

**Cause.** The checker was wrong. The read was 11 s old, and the record of commits had a budget of 1 KiB. The agent's next page got 410 `changes_gone`.
Such a read cannot be checked, so it is stale, as the manual says. The strict checker knew only the other reason.

**Fix.** It allows that rejection unless it is told that the record was whole. The session must still have such a read.
The simulation never said that its record was whole, since it also asked for an hour's retention, which no run has. An eighth of the budget is kept at any age, so now the budget alone decides.
That also holds its consumers to a whole record in those runs. Seed 201050 then showed that it had not counted the giving up of a longer log as a vouch.

**Test.** `TestAQuietFeedIsStaleOnlyIfTheRecordMayHaveLostIt`.
