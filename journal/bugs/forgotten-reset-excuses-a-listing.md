# forgotten-reset-excuses-a-listing

Status: fixed.

**Found by** reading, while fixing [earlier-memory-excuses-a-listing](earlier-memory-excuses-a-listing.md).

**How it showed.** Rule 10 excuses the creates and deletes of a session's own name, unless the session knows that they may be an earlier agent's. It knows that by its last reset.
A session that is empty and idle can be [forgotten](../../docs/guarantees.md#what-is-forgotten), and that reset with it. A read of a folder from before the earlier agent's change then passes for current, if it comes by:

- the replay of a take that found nothing;
- a fork or a join, once the name has had a commit accepted since it was forgotten. Before that, the copy's own look-up finds the change.

**Cause.** A folder remembers only the name that last changed it, and a forgotten session looks like a new one.

**Fix.** A session is forgotten only if it was idle at its partition's cutoff, so the cutoff stands in for the reset. A copy and a replay now make the same look-up.
If the name itself has changed the folder since the listing, and the listing is older than the last reset or the cutoff, that listing is excused nothing.
Excusing no listing at all from before the cutoff would have been simpler, but rejects every long-lived session for its own creates. Here only a copy or a replay that comes after the create can cost a needless rejection.

Listing the ways in which a listing can cross a reset showed two more, which the session now handles itself: a copy that was judged before a reset and placed after it,
and a listing that a reset spares because it lies within the reset's doubt, with the earlier agent's commit accepted between the two.

**Tests.** `TestAForgottenMemorysCreatesAreNotExcused` in `internal/node`, and `TestAListingThatCrossesAResetIsNotExcusedTheEarlierMemorysCreates` in `internal/core/session`.
