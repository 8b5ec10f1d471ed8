# forgotten-reset-excuses-a-listing

Status: open.

**Found by** reading, while fixing [earlier-memory-excuses-a-listing](earlier-memory-excuses-a-listing.md). It has been shown on a replica, and not on a cluster.

**How it shows.** Rule 10 excuses the creates and deletes of a session's own name, unless the session knows that they may be an earlier agent's. It knows that by its last reset.
A session that is empty and idle can be [forgotten](../../docs/guarantees.md#what-is-forgotten), and that reset with it. A read of a folder from before the earlier agent's change then passes for current, if it comes by:

- the replay of a take that found nothing;
- a fork or a join, once the name has had a commit accepted since it was forgotten. Before that, the copy's own look-up finds the change.

**Why it is open.** A folder remembers only the name that last changed it, and a forgotten session looks like a new one.
Excusing no listing from before a partition's cutoff would close it. But that would reject each long-lived session for its own creates, and has not been tried.

**Test.** `TestAReplayFromBeforeAResetIsNotExcused` in `internal/replica`, whose forgotten case is expected to fail.
