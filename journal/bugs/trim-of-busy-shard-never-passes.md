# trim-of-busy-shard-never-passes

Status: fixed.

**Found by** [the independent test of the bounds](../bounds-retested.md), by a model.

**How it showed.** Bob fetches a declared log of 20 lines, and PUTs its last five. Ann adds a line between his attempts. All 30 attempts got `unread_target`, also with `If-Match`, and turns did not help. Release 9 passes the first.

**Cause.** [The guard against omissions](unmoved-put-erases-entries.md) gave way only once the session had fetched the very version of its refused PUT again. Any write in between armed it anew.

**Fix.** A holding counts the guard's refusals, from version 10. After one refusal and a fetch the PUT passes, unless it repeats the refused one, or is no nearer to the new text than to the old. Such a PUT would erase Ann's line unseen, so it is refused again.
After two refusals and a fetch it passes whatever it has. The count outlasts a lost race, if that PUT left out most entries too. Any other PUT of the shard ends it, and so does a second fetch of a new version with no PUT between. A retry with no fetch does not raise it.
The refusal no longer advises sending the same text again.

**What now passes.** An agent that fetches twice, ignores both fetches and sends its first text a third time erases what was added. Before, that passed only if the last two fetches showed one version.
No node can tell it from an agent that clears the shard, or keeps its first lines, since that too sends the same bytes each time. It is [a read that the model never sees](unshown-read-replaces.md), which any shard accepts at the second attempt.

| tried | why not |
|---|---|
| give way after a refetch of any version | each stale read would lift the guard |
| compare the PUT with both earlier texts that a holding keeps | an agent's last trim is as near to its next as the long log is, so each trim cost a third attempt |

**Cost.** Beside a writer that appended every 40 ms, a trimmer that thought for 0.1 s passed at its 14th attempt, in memory. The first nine earned its turn. A rejection for another shard can end the count, which costs up to two more attempts.

**Tests.** `TestATrimOfABusyShardPassesAfterAnotherFetch` and `TestOnlyAnOmissionThatIsMeantPassesOnABusyShard` in `internal/server/httpapi`; the second has the stale histories. `TestATrimPassesThoughItsLogGrowsBetweenAttempts` and `TestATrimPassesBesideASteadyWriter` in `internal/node` also run with a node down.
