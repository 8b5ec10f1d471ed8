# replaced-reads-lose-their-marks

Status: fixed.

**Found by** `TestPostponedEventsGiveTheSameState`, in a rare history.

**How it showed.** Two replicas held different states of one session. One had forgotten that a fetch was in doubt, or that its version had been fetched twice.
A model might then not be asked which version its write rests on.

**Cause.** A fetch that can be cancelled keeps the records that it replaces. Those were stored without these two marks. A cancellation brought them back with the marks on a replica that had kept the session in memory, and without them on one that had read it from its disk.

**Fix.** The marks are stored, in a group that is left out if there are none.

**Test.** `TestACancellationBringsBackTheSameMarksAfterAReload` in `internal/core/session`.
