# feed-page-forgives-retry

Status: fixed.

**Found by** the independent test of the core's rules, by a model.

**How it showed.** A follower of a folder of claims sent its own claim to a node that was then lost. Its next page showed a teammate's claim, and the retry was accepted, 6 times of 6.

**Cause.** A page moved the read of the feed on, and kept no [forgiven read](../roll-call.md#widened). The session skipped pages on purpose, and their receipts had no renewal.

**Fix.** A page that shows a change is a renewal, and [ends its read as a fetch does](../endings.md). The oldest forgiven read of a feed stands for the later ones. It waits for `finalize`. The script shows 0 of 6.

**Tried, or not built.** Behind a proxy a renewal is marked as unproved, so that its take-back can restore what it replaced. A page is not. Its take-back already leaves a read of where it began, and the summary of nested undos would not keep a feed's oldest position.

**Siblings.** With a renewal, the commit now waits 150 ms for a slow node, and is dated before a page that was written after its first byte. This fix caused [feed-rejections-switch-off-forgiven](feed-rejections-switch-off-forgiven.md).

**Cost.** While a node is away, a follower loses up to two attempts between accepts, as other readers do. On a busy folder it loses two for every accept, as the test of this fix saw.

**Test.** `TestNoEndOfAReadLetsAStaleRetryPass` and `TestAgentThatEndsAReadBeforeEachAttemptLosesTwoAtMost` in `internal/node`. Seeds find the plant `page-renews-nothing`.
