# record-page-passes-its-limit

Status: fixed.

**Found by** the model that built [packed forks](../forks.md), by reading.

**How it showed.** In a test, a search for read sets that was limited to 4 KiB went on past that. A page can have 1,000 commits, each with 10,000 reads.

**Cause.** A packed set was counted by its entry, which names its pack in a few bytes. The replica made it whole afterwards.

**Fix.** The replica counts the whole sets as it makes them, and ends the page there. A difference states its size, and was counted rightly.

**Cost.** Long sessions' commits take more pages.

**Test.** `TestAPageOfTheRecordCountsPackedReadsWhole` in `internal/node`, which failed before.
