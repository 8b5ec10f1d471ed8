# What each answer tells, and the read that records it

## The problem

Rule 1 says that every answer which reveals a shard is a read. The manual excepted three kinds: `unread_target`, a 412 or a 422, and what a page of the feed does not show.
Independent tests, by models, made [a stale plan](bugs/refusal-is-no-read.md) and [two claims of one task](bugs/quiet-feed-is-no-read.md) out of those. So we went through every answer that an agent can get.
The condition was that an agent which does as an answer asks needs no more attempts than before.

## The list

MCP's tools and S3's operations call the same functions of package `api` as HTTP's routes, so each row holds for all that have it. **New** marks what was not recorded.

| answer | tells | its read |
|---|---|---|
| GET, a diff, MCP's `read`, GetObject: 200, 206, 304, 404 | a version, and the content or its absence | a fetch |
| the same, where the content is not shown whole: HEAD, a range, 412, 416 | a version | like a HEAD |
| a part: 200, 404, `ambiguous_part`, `wrong_format` | the answer to one question | that part |
| a listing, also an empty one, or one that ends in 400 for a prefix with two meanings | the names | the listing of each folder that was looked at |
| S3's listing | also each object's version, size and date | and a HEAD of each |
| a search, also with no match | which shards match, and their lines | the search, and a HEAD of each shard whose version it shows |
| a page of the feed | some versions | a HEAD of each |
| a page of the feed with `"more": false`, also an empty one | that nothing else has been written beneath the prefix | **new:** the folder's feed |
| the same for `since=now` with no wait | nothing, since the agent does not know when now was | none |
| an accepted write | its own result | rule 5. A blind one tells only that it was applied |
| an accepted take | a shard or a line | a fetch, or a HEAD if it has changed. **New:** also a HEAD if a reset came between |
| `stale_read`, and its changes | that counted reads have moved, and to what | those reads, which reject until a later fetch. Each change is a HEAD |
| `stale_read` for a write's `version`, of a shard with no read | the current version | **new:** a refusal's read of the whole |
| `unread_target` for a target, and MCP's `name_in_use` for an unread name | that the shard exists | **new:** a refusal's read of its existence |
| `unread_target` for a source, or for an [absent target](bugs/unread-target-for-absent-shard.md) of a commit that was delayed too long | nothing | none |
| 412 for a write | the version | **new:** a refusal's read of the whole |
| `edit_mismatch`, `wrong_format`, `ambiguous_write`, a shard's 413 | something of its content, type, size or absence, and perhaps a near miss | **new:** the same |
| those, for an edit that does not fit the parts that were read | only what those parts show | those parts |
| those, for the content of a new shard | what is wrong with the request | none. The read of absence is for that commit only, by rule 6 |
| `out_of_bounds`, `nothing_to_take` | that a bound is broken, or that nothing is free | a fact |
| a take's `name_in_use` | that nothing can be taken, and one name in use | **new:** a refusal's read of the folder, and of that shard's existence |
| a replay | what the outcome told | the same read again. **New** for `unread_target` and for a `version` |
| observe mode's `would_be` | what a rejection would have | the write's own read, or the stale reads, which stay |
| `GET /v1/session`, a fork, a join, a reset, `not_read`, `version_needed` | the session's own reads, and whether they have moved | those reads |
| `not_your_turn`, 429, 503, `over_quota`, a search's 413, 410 | who else is busy, or that a limit has been met | none. No shard's state follows from one, and a quota is not exact |
| 400, 401, 403, 405, S3's buckets and folder markers, MCP's lists of tools | nothing: they are the same whatever the shards hold | none |

A commit that is refused for one write also shows that the tests before it were passed: an unread target that `unread_target` does not name is absent. Rule 6 limits that read to its commit, and we kept to that.
A take's `name_in_use` names one of perhaps thousands of shards, and only that one is recorded. A read of the whole second folder would make every later take of a team with one `doing/` stale.

## A refusal's read

| option | |
|---|---|
| a HEAD after the refusal | It has had no decision, so the fetch that the refusal asks for does not replace it. If the shard changes between the two, the next commit is rejected. An agent that waits for a lock with `If-None-Match: *` and never fetches is rejected for ever. Version 7 had this [for a while](bugs/obeyed-refusal-costs-more.md) |
| make the refusal a decision | A 422 would then let fetches replace all the session's reads, which weakens rule 4 |
| a question for each refusal, as for a bound | It is exact, but the question would have to hold the write: up to 4 MiB in a session's state |
| **a read that is its own decision, and that a write of the shard repeats** | The next fetch replaces it, and no other read is touched. A commit that writes the shard is tested against it afresh, so the read does not count for that one. A corrected append to a busy log still needs one attempt |

The first draft recorded `unread_target` as a read of the whole shard. Four of the gateway's scripts showed what that costs: an agent that reads parts was tied to every change of the document. So it is now a question of its own, `exists`.

The event is a glimpse with a flag. It is sent as a commit that claims nothing, since only a commit tells the leader that the session's next fetch has something to replace.
It takes a second round, after the verdict. Putting it in the verdict's own operation would save that, but a replay needs the separate step anyway.

## The feed's read

| option | |
|---|---|
| a listing | It misses a change to a shard that exists, such as a claim that is appended to a list, and no page replaces it |
| a search that matches everything | Its check lists the folder, and so misses a shard that has come and gone, and fails past 250,000 names |
| **a subject like a search, checked in the record of commits** | The leader's claim on folders is the same. The check is one step of the feed itself |

At first a page replaced the last only under rule 4, since a tool may poll while the model plans. That [rejected plain followers](bugs/feed-follower-starves.md), and let [a page with a gap](bugs/feed-page-with-gap-replaces.md) replace a read.
Now a page moves on the reads that it continues, with no decision between them.
A page that reaches the present now costs a round of Raft even if it is empty. A consumer with no session pays nothing.

## What the checker excused

A model's review found `mayPredate` too wide. Any earlier copy of a request with an unknown verdict excused an accept, even across a reset.
With `asksAgain` it also missed this: B is refused, R is refused, B is refused again, both are deleted, and R is accepted.
Both have been narrowed. The gateway rejected the second history, but [not all forms of the first](bugs/repeat-outlives-its-memory.md).
An unanswered copy from before a reset still excuses an accept if the history does not show when it arrived, since the network may have held it.
