# A rejection left out a packed read after an election

Status: fixed.

A rejection is checked by the leader only once, to find any other stale reads that it should name. A new leader lacks the hashes of a session's [pack](../packs.md), and sends its commit back unchecked.
The gateway took that for the one check. So a rejection for one read left out a packed one that had been written in the last milliseconds, and its agent lost a second attempt. No commit was accepted wrongly.

The simulation found it. Such an answer now only has the commit sent again, with the hashes.

Test: `TestARejectionNamesAPackedReadThoughTheLeaderHadLostTheHashes` in `internal/node`.
