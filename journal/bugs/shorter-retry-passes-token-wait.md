# shorter-retry-passes-token-wait

Status: fixed.

**Found by** the independent test of the fourth fix to retries, by a model.

**How it showed.** A small keyed MCP write timed out at a paused node. Its retry there had the ID 2 in place of 12, as after a reconnect, and overwrote a teammate 148 times of 180.

**Cause.** A regression of the fix to [two-long-posts-share-a-date](two-long-posts-share-a-date.md). A post that waited for its token was now known only by its length, and a retry was expected to be no shorter.

**Fix.** A keyed post waits for any of its sender's that is within 256 bytes of its length, either way. A post that broke off now dates one that is up to 4 bytes shorter, too. The script then showed 0 of 90.

**Cost.** More of a session's parallel posts wait for each other's uploads.

**Test.** `TestRetryWaitsForAPostThatIsALittleLonger` in `internal/server/httpapi`, which failed before.
