# kb7-retry-after-503

Status: narrowed, still open.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A stale PUT got 503 in an outage. Its agent fetched the shard and sent the PUT again with its key, and it was accepted, 3 times of 3.

**Cause.** Nothing remembered a key's first arrival. A doubtful arrival also ended in 503, which the key forgot.

**Fix.** A doubt now ends in a stored 409. A node remembers when it refused a key with 429 or 503, and dates a retry by that. After a 503 it also goes on judging the commit, for ten minutes at most, and stores the outcome if that is a rejection. The script now shows 0 of 3. The same node also knows the copies that it [refused early](retry-forgets-first-copy.md) or [still has](retry-overtakes-first-copy.md).

**Tried, or not built.** Letting no fetch replace a read from before a change of leader would cost a rejection after every election, and miss a cut-off node and a 429. Doing so whenever a node is silent would reject agents for as long as one is down, where rule 4 says that their fetches replace. Judging a commit that got 429 would do the work that the refusal is there to shed. The simulation found that a retry within 100 ms could write on a read that a sibling had retired in between, so a retry is always in doubt.

**What is left.** A retry at another node is a new arrival if the first node is lost, is still cut off, gave 429, refused it before it knew the session or had the body, or found nothing stale when it judged. That node's cluster then sees the same bytes as for a first copy that was planned after the fetch, which must be accepted. Rejecting that one too would not help, as the agent's next fetch and commit look the same again.

At the same node a retry is dated by its first copy [once that copy's key has come](late-retry-overtakes-first-copy.md), also in [a post that was refused](second-unread-post-forgotten.md). An MCP post has its key in its body, so a retry [waits 2 s](two-long-posts-share-a-date.md) for one whose upload is under way, and is new after that. So is the retry of a copy that is [pipelined](pipelined-first-copy-overtaken.md) behind a slow request, if the node has not read that far.
A first copy that the node is [held up in reading](retry-overtakes-held-up-copy.md) is waited for, with two exceptions.
One that broke off before its key dates the next keyed post of about its length, which may be another call. The node cannot tell which of the later posts is the retry, and cannot reject them all.
A copy that was refused before its token was known is filed under that token, so a retry with a new token is new too.

**Cost.** A node keeps up to 65,536 keys, and judges up to 1,024 refused writes. A retry whose session has replaced reads for over a second since the first copy gets `unread_target`.

**Test.** `TestRetryAfterAnOutageGainsNothingFromAFetchInBetween`, `TestRetryIsDatedByTheFirstCopyThatItsNodeTurnedAway` and `TestRefusedCommitIsAppliedOnlyByItsRetry` in `internal/node`. `TestRetryGainsNothingFromAFetchInBetweenThoughItsFirstNodeIsLost` shows what is left.
So do `TestRetryIsDatedByAFirstCopyThatItsNodeHasNotRead`, `TestRetryIsDatedByAPostThatNeverShowedItsKey` and `TestRetryWithANewTokenIsDatedByACopyThatWasRefusedUnidentified` in `internal/server/httpapi`.
