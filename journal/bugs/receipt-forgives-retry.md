# receipt-forgives-retry

Status: fixed.

**Found by** the independent test of the core's rules, by a model.

**How it showed.** An agent was rejected for one shard, with a receipt. It sent a plan with that receipt to a node that was then lost, and fetched another shard that had changed. The retry was accepted, 6 times of 6.

**Cause.** A commit that echoed the open offer was never held to [forgiven reads](../roll-call.md#widened), since it was planned after that offer. But a fetch leaves the offer open, and can replace a read later still.

**Fix.** The list notes which offer was open when it last gained a read. An echo of that one excuses nothing. It waits for `finalize`. The script shows 0 of 6.

**Tried, or not built.** Comparing the list's position with the offer's would need no new field. But a later rejection that shows the same changes repeats the receipt at a later position, and would excuse the read again. The test has that case.

**Siblings.** MCP's `receipt`, a receipt in a body and a commit after a lost cancellation pass through the same condition. They were not run by themselves.

**Cost.** Such a commit is held to all the forgiven reads, also to those from before the offer.

**Test.** `TestReceiptExcusesOnlyTheReadsThatWereReplacedBeforeIt` in `internal/node`. Seeds find the plant `echo-excuses-later-reads`.
