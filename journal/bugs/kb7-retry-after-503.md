# kb7-retry-after-503

Status: narrowed, still open.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A stale PUT got 503 in an outage. Its agent fetched the shard and sent the PUT again with its key, and it was accepted, 3 times of 3.

**Cause.** Nothing remembered a key's first arrival. A doubtful arrival also ended in 503, which the key forgot.

**Fix.** A doubt now ends in a stored 409. A node remembers when it refused a key with 429 or 503, and dates a retry by that. After a 503 it also goes on judging the commit, for ten minutes at most, and stores the outcome if that is a rejection. The script now shows 0 of 3. The same node also knows the copies that it [refused early](retry-forgets-first-copy.md) or [still has](retry-overtakes-first-copy.md).

**Tried, or not built.** Letting no fetch replace a read from before a change of leader would cost a rejection after every election, and miss a cut-off node and a 429. Doing so whenever a node is silent would reject agents for as long as one is down, where rule 4 says that their fetches replace. Judging a commit that got 429 would do the work that the refusal is there to shed. The simulation found that a retry within 100 ms could write on a read that a sibling had retired in between, so a retry is always in doubt.

**Second fix.** Nodes [tell each other of first copies, and a commit asks for them](../roll-call.md), so a retry at any node is dated by its first copy. Stale retries at another node fell from 29 of 30 to none.
A node also identifies a copy that got 503 for want of the tokens, as soon as it can, so the retry may have another token.

**Third fix.** A commit [also asks](../roll-call.md#widened) within 4 s of any fetch or sibling, so a retry no longer overtakes the news of a copy that was blind, or older than that sibling.
And while a node is away, a stale read that was replaced before any rejection counts once more. That rejects a retry whose first copy went to that node, and costs an honest agent one attempt.

**What is left.** An agent is rejected, sends the old plan under a new key to a node that is dead, paused or cut off, fetches, and retries. The others see the same bytes as from an agent that is rejected, fetches and plans again, which must be accepted.
A retry whose first copy went to such a node can also overwrite a sibling, or pass on a first fetch.

These are not alike, and are open. The same two can happen if the copy's node takes over 50 ms to answer, or has held a patient client's copy for over 4 s.

At the same node a retry is dated by its first copy [once that copy's key has come](late-retry-overtakes-first-copy.md), also in [a post that was refused](second-unread-post-forgotten.md). An MCP post has its key in its body, so a retry [waits 2 s](two-long-posts-share-a-date.md) for one whose upload is under way, and is new after that. So is the retry of a copy that is [pipelined](pipelined-first-copy-overtaken.md) behind a slow request, if the node has not read that far.
A first copy that the node is [held up in reading](retry-overtakes-held-up-copy.md) is waited for, with two exceptions.
One that broke off before its key dates the next keyed post of about its length, which may be another call. The node cannot tell which of the later posts is the retry, and cannot reject them all.
A copy that was refused before its token was known is filed under that token, so a retry with a new token is new until the node has identified the copy. It never does if the old token has ended, if the refusal was for too many connections, or past 1,024 such copies.
The same holds for a retry at another node, if the copy's node [lacked the naming](copy-dates-other-sessions.md) on which its session's name depends.

**Cost.** See [the roll call's](../roll-call.md#results). A node keeps up to 65,536 keys of its own and as many of others', and judges up to 1,024 refused writes. A retry whose session has replaced reads for over a second since the first copy gets `unread_target`.

**Test.** `rollcall_test.go`, `TestStalePlanThatWasNeverRejectedDoesNotPassWhileANodeIsSilent`, `TestRetryAfterAnOutageGainsNothingFromAFetchInBetween`, `TestRetryIsDatedByTheFirstCopyThatItsNodeTurnedAway` and `TestRefusedCommitIsAppliedOnlyByItsRetry` in `internal/node`. `TestRetryGainsNothingFromAFetchInBetweenThoughItsFirstNodeIsLost` shows what is left.
So do `TestRetryIsDatedByAFirstCopyThatItsNodeHasNotRead` and `TestRetryIsDatedByAPostThatNeverShowedItsKey` in `internal/server/httpapi`. There `TestRetryWithANewTokenIsDatedByACopyThatWasRefusedUnidentified` and `TestRetryIsDatedByACopyThatAnotherNodeCouldNotIdentify` show the second fix.
