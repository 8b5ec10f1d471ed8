# kb7-retry-after-503

Status: narrowed. Most of what is left is a limit of the idea. Two cases that need the session's own write are open, each with a failed attempt.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A stale PUT got 503 in an outage. Its agent fetched the shard and sent the PUT again with its key, and it was accepted, 3 times of 3.

**Cause.** Nothing remembered a key's first arrival. A doubtful arrival also ended in 503, which the key forgot.

**Fix.** A doubt now ends in a stored 409. A node remembers when it refused a key with 429 or 503, and dates a retry by that. After a 503 it also goes on judging the commit, for ten minutes at most, and stores the outcome if that is a rejection. The script now shows 0 of 3. The same node also knows the copies that it [refused early](retry-forgets-first-copy.md) or [still has](retry-overtakes-first-copy.md).

**Tried, or not built.** Letting no fetch replace a read from before a change of leader would cost a rejection after every election, and miss a cut-off node and a 429. Doing so whenever a node is silent would reject agents for as long as one is down, where rule 4 says that their fetches replace. Judging a commit that got 429 would do the work that the refusal is there to shed. The simulation found that a retry within 100 ms could write on a read that a sibling had retired in between, so a retry is always in doubt.

**Second fix.** Nodes [tell each other of first copies, and a commit asks for them](../roll-call.md), so a retry at any node is dated by its first copy. Stale retries at another node fell from 29 of 30 to none.
A node also identifies a copy that got 503 for want of the tokens, as soon as it can, so the retry may have another token.

**Third fix.** A commit [also asks](../roll-call.md#widened) within 4 s of any fetch or sibling, so a retry no longer overtakes the news of a copy that was blind, or older than that sibling.
And while a node is away, a stale read that was replaced before any rejection counts once more. That rejects a retry whose first copy went to that node, and costs an honest agent one attempt.

**Fourth fix.** That read also counts [if it was of a part](whole-fetch-forgives-part.md), [after an accept that was not judged by it](accept-erases-forgiven-read.md), and [after its node has restarted](restart-forgets-first-copy.md).
`nothing_to_take` and `out_of_bounds` no longer pass for the rejection, since they ask for no fetch. An agent that polled an empty queue had no protection at all.

**Fifth fix.** A rejection excuses [only the reads that it named](unrelated-rejection-forgives-plan.md), and [the reads of outcomes and refusals](replaced-fact-is-not-forgiven.md) count once more too.

**Sixth fix.** [Whatever a node forgets, or has not read, rejects.](../forgetting.md) That covers an MCP post whose key has not come or never will, at any node, and a copy that lies unread in a pipeline. A `stale_read` ends the forgiven reads only if it names one.

**Seventh fix.** [Every read ends in one place](../endings.md), so pages, refusals and outcomes keep what they replace too. A rejection excuses only the questions that it names, and only an attempt that forgiven reads alone have cost counts toward the two.

**What is left.** In each row a node is dead, paused or cut off, has forgotten the first copy, or could not read its key. Every node that can be reached gets the same bytes at the same times in both histories.

| must be accepted | looks the same |
|---|---|
| An agent is rejected, fetches, plans again and commits. Otherwise no agent that reads again would get through. | Between the rejection and the fetch it sent an old plan under a new key to that node. The commit is its retry. |
| An agent has lost two attempts in a row to forgiven reads, perhaps with other work between them. It reads again and commits. Otherwise one whose shards go stale by turns would never get through. | It had sent that commit to that node before it read again. |
| An agent fetches, plans again and commits. A stranger has sent that node the same key and name, with a token that is no good. | That was the agent's own first copy, and its token has since ended. |
| An agent fetches a shard for the first time, and writes it (rule 6). | It sent that write blindly to that node before the fetch, and now retries it. |
| An agent writes a shard, and writes it again with no fetch (rule 5). | It sent both writes at once, one of them to that node. The retry of that one overwrites its sibling. |

The first two rows are forced by progress, and the third because a stranger must not be able to reject another's commits. The last two could be rejected, but only by giving up their rules for as long as any node is away.
That was built for the last: with a silent node, a keyed PUT or DELETE that rested only on the session's own write got `unread_target`. An agent that read again got through.
But the independent check of clients' records then failed, with 12 needless rejections in 84,671 requests under one kill, one pause and one cut. A shard's only writer, which is otherwise never rejected, would be refused at each such write. So the change was withdrawn.

An accepted take that [ends a stale `nothing_to_take`](replaced-fact-is-not-forgiven.md) is a case of that last row. So is an accepted add, take of a line, create or blind append that ends the read of its own earlier refusal.
Keeping those would reject the worker's next commit while a node is away, for a read that its own write has answered. Tests of honest agents and the checker both forbid that.
The last two rows can also happen if the copy's node takes over 50 ms to answer, or has held a patient client's copy for over 4 s.

One more case is open. If the session has written the shard of a forgiven read without a key, a `stale_read` for any shard still lets the next fetch end them all. [Demanding the name there was built](unrelated-rejection-forgives-plan.md), and the checker of histories calls the rejection that follows groundless, since the session's write ended that read. It is to learn no new excuse.

**A lost refusal** is open too, and needs no fault of a node. A 410, a 412 or any other final error is not stored under the key, and ends the node's entry of the first copy.
If that answer is lost, the retry is dated by its own arrival. So a stale plan that got `session_pruned` passes if its session is reset and fetches before the retry.
Seed 4100815 of `a5415008` led to this, with a DELETE. Its client gave up just as the 410 was made. That removed the entry, though a second copy was still waiting in the node, and entered it again 4.5 ms later.
A third copy came to another node in between, and the audit found the entry. That copy was refused as well. A call to all at its arrival would have found nothing either.
No fix was tried. Keeping the entry would date by it the commit of an agent that has seen the error, reads again, and sends the same bytes with the same key. It would also keep a flag for each such error.
`TestRetryGainsNothingFromAResetAfterItsFirstCopysRefusalWasLost` in `internal/node` shows it.

**A retry by another path** is open as well. A copy that a node cannot identify is filed under its sender, key and path, as in release 9. The path is hashed as it is spelt.
So a retry that takes another route, or escapes the name differently, does not find it until that node has identified it. A stale plan then passes on a fetch in between. A client that repeats its request unchanged is safe.
Seed 4101159 of `a5415008` showed this. An S3 PUT waited 3.8 s at a node in an outage, and got 503. It was filed under a path with `%2F` for each slash of the name.
The retry was a plain PUT at another node, and its claim had the flag of the path with slashes. The first node identified its copy 3 ms before the retry was accepted, and the audit found that entry.
That write was blind and its session had no reads, so no stale plan passed there. A call to all would have missed the copy too until then.
No fix was tried. Hashing the unescaped path would cure this seed, but not a retry by another route, and nodes of release 9 ask and tell by the old tag.
`TestRetryIsDatedByAnUnidentifiedCopyThatHadAnotherPath` in `internal/server/httpapi` shows a stale plan that is accepted.

**Cost.** See [the roll call's](../roll-call.md#results). A node keeps up to 65,536 keys of its own and as many of others', and judges up to 1,024 refused writes. A retry whose session has replaced reads for over a second since the first copy gets `unread_target`.

**Test.** `rollcall_test.go`, `forgiven_test.go`, `TestStalePlanThatWasNeverRejectedDoesNotPassWhileANodeIsSilent`, `TestRetryAfterAnOutageGainsNothingFromAFetchInBetween`, `TestRetryIsDatedByTheFirstCopyThatItsNodeTurnedAway` and `TestRefusedCommitIsAppliedOnlyByItsRetry` in `internal/node`. `TestRetryGainsNothingFromAFetchInBetweenThoughItsFirstNodeIsLost` shows what is left.
So do `TestRetryGainsNothingFromAnotherCommitWhileItsFirstNodeIsLost` there, and `TestRetryOfAPostThatNeverShowedItsKeyGainsNothingFromAnotherCallsRejection` in `internal/server/httpapi`.
There `TestRetryWithANewTokenIsDatedByACopyThatWasRefusedUnidentified` and `TestRetryIsDatedByACopyThatAnotherNodeCouldNotIdentify` show the second fix. `TestRetryGainsNothingFromAPostThatNeverShowedItsKey`, `TestRetryIsDatedByAFirstCopyThatItsNodeHasNotRead` and `TestRetryGainsNothingFromACopyThatLiesUnreadBehindADownload` show the sixth.
