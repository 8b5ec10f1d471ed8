# A replica that was only away denies old versions, and their last holder erases them

Status: fixed.

**Found by** the independent test of the fixes to rebuilds, by a model.

**How it showed.** One replica missed some writes, the second lost its disk, and the third was away for 45 s. It returned with its disk, but 175 to 195 of 1,000 old versions were gone for good.

**Cause.** The first replica had its records, so it was not [filling](rebuild-waits-for-old-versions.md), and its denials counted. The others shelved the blobs and reported that they were whole.
A majority was up, so the absent node was replaced, and was not made a custodian.

**Fix.** Any move leaves a custodian, unless one of the replicas after it is whole and [has shelved nothing](custody-ends-while-custodians-away.md). That holds whatever the reason for which the others lack a blob.

**Cost.** The same as there. A map of version 7 cannot name a custodian, so the fix waits for `finalize`.

**Test.** `TestAnAbsentNodeKeepsTheOldVersionsThatTheOthersDoWithout` in `internal/node` failed before.
