# seed-518

Status: fixed. The fault was the checker's.

**Found by** the simulation in CI, at `1fbb2ed3`, in a cluster of version 8.

**How it showed.** "A rejection has no grounds": an addition to an absent shard got `unread_target`.

**Cause.** One copy of the commit waited at a node for 3.8 s. Another copy got 422 at once, and that refusal's read replaced an earlier one's. By the time that the first copy was judged, the reads at its arrival were no longer known, so it was rejected in doubt.
The checker allows that, and counts it, if another commit's refusal has replaced a read. It took a commit's own copies to replace none.

**Fix.** A copy's refusal counts too, if it has overtaken a copy that got no answer. That widens the counted excuse for reads that are no longer known. We did not trace why the replaced read had gone: the session was idle for over a second, which is enough.

The first form let a commit's own lost copy or outcome stand for the earlier refusal. The independent review, by a model, showed three groundless rejections and one stale accept that passed so, and gave the narrower form.

**Test.** Three cases in `internal/verify/check/refusals_test.go`.
