# refused-upload-forgives-listing

Status: fixed.

**Found by** the independent test of the fixes to the front ends, by a model.

**How it showed.** A `sync` listed its destination, and its upload was refused, as one in parts is. That hidden listing replaced the stale one, and the session's next write was accepted.

**Cause.** A run counted as one that writes only if a commit had been decided.

**Fix.** Any request of a tool's that is no GET or HEAD voids what its connection has read. If it is refused, it also voids what the session's tools have read on their other connections to that node. And [a listing that may be hidden replaces a stale one only after a rejection](../tool-runs.md#a-listing-that-may-be-hidden), so an agent hears of the change wherever its upload was refused.

**Cost.** A refusal leaves nothing in the log. So the other nodes [have to be asked](tool-run-misjudged.md).

**Test.** `TestARunWhoseUploadIsRefusedReplacesNothing` in `internal/server/httpapi`.
