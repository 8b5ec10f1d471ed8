# quiet-feed-is-no-read

Status: fixed.

**Found by** the independent test of the manual, by a model.

**How it showed.** Two agents asked the feed what had changed under `claims/`, got an empty page, and each wrote a claim on one task. Both were accepted.

**Cause.** A page recorded only the shards on it. That it showed no others was no read, whether it was empty or not.

**Fix.** A page that reaches the present is a read of its folder's feed, which another session's write there makes stale. A page that [continues it](feed-page-with-gap-replaces.md) moves it on. [The options](../answers.md#the-feeds-read) are with the list of all answers.

**Cost.** An empty page takes a round of Raft for a session. A follower's commit is checked in the record of commits if its folder has been written since the page.
A session that follows a busy folder and also commits is rejected more often, as a searcher of that folder is. The read needs version 8. Until then [there is none](obeyed-refusal-costs-more.md).

**Tests.** `rule01-the-feed-is-a-read.txt` and `version7/reads.txt` in the gateway's scripts, and `TestAPageOfTheFeedThatReachesThePresentIsARead`. The simulation's checker follows these reads.
