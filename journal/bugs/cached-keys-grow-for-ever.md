# cached-keys-grow-for-ever

Status: fixed.

**Found by** a review of the code, by a model. It has not been seen in a run.

**How it showed.** A gateway kept four bytes for each key that a session had used there, in a sorted list with no limit. Each commit moved half of that list, and one old session could take the cache's budget from all the short ones.

**Cause.** A replica lists at most 65,536 keys of a session, but the gateway added its own to those without counting.

**Fix.** The gateway has the same limit. Past it, it knows none of the session's keys, as after a fetch from such a replica.

**Cost.** Each keyed commit of a session that has used more keys asks a replica. Before, that began only once the session had moved, or its node had restarted.

**Test.** `TestASessionsKeysAreGivenUpAtTheirLimit`.
