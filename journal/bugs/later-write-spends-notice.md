# later-write-spends-notice

Status: fixed.

**Found by** the independent test of the fixes to listings, cancellations and charsets, by a model.

**How it showed.** After the change for [one-notice-cancels-many](one-notice-cancels-many.md), a cancelled write that was still being uploaded was applied, if another write with its ID came in between.

**Cause.** The other write spent the notice, and the cancelled one was dated when its body had been parsed, which was later still.

**Fix.** A call is dated from its first byte, as a commit is. A notice that is spent still stops every call that had begun to arrive.

**Cost.** A call that follows a refused one within a few milliseconds, with the same ID, may be refused too.

**Test.** `TestALaterCallDoesNotSpendTheNoticeOfOneThatIsArriving` in `internal/server/httpapi`.
