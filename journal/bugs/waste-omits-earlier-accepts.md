# waste-omits-earlier-accepts

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** After 300 accepts one agent retried blindly 21 times. The header called the cluster impaired, and said that its holder had wasted 22 of 23 attempts.

**Cause.** A node counted a holder's accepts only from its first loss there, and reported none of a holder that had not lost there.

**Fix.** A node counts them from the first accept, and reports them in either case. Only the sum leaves out the holders that have lost nothing.

**Bounds.** A node that has 1,024 active holders begins to count for another only at its first loss. It reports 100 holders: the losers, and then the busiest.

**Cost.** A lock and a copy of that table, for a holder's first accept in five minutes.

**Test.** `TestAHoldersAcceptsCountBeforeItsFirstLossAndAtEveryNode` in `internal/server/waste`.
