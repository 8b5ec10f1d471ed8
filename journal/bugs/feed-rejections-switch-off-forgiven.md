# feed-rejections-switch-off-forgiven

Status: fixed.

**Found by** the independent test of the fix of [feed-page-forgives-retry](feed-page-forgives-retry.md), by a model. No release had it.

**How it showed.** With all nodes up, a follower was rejected twice for its feed, which really was stale. A node was then lost, and a stale retry passed on another shard, 6 times of 6. Release 9 rejects it.

**Cause.** After two setbacks a session keeps no forgiven reads. A rejection was a setback if it named the subject of one, even if that had not counted. A follower now nearly always has one.

**Fix.** A rejection is no setback if it shows that a read which is not forgiven was stale. Of a feed or a search it names that read before a forgiven one, so that the session can tell. The script shows 0 of 6.

**Tried, or not built.** The decision could say whether the forgiven reads had counted. But while a node is away they always do, and two honest conflicts would still have switched them off.

**Siblings.** Refusals and empty takes did the same. So did plain fetches, as in release 9, so this narrows [kb7](kb7-retry-after-503.md).

**Test.** `TestAttemptsThatWereLostAnywayExcuseNoRetry` in `internal/node`.
