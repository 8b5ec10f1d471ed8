# term-won-twice

Status: fixed.

**Found by** a model that read Raft's source against our use of it. Earlier checks of that contract had been made from memory.

**How it showed.** On whole nodes in memory, with one sync of 2.8 s and one kill. Two processes of one node led one term, so two different entries had one index and one term.
A survivor then applied the wrong one, and panicked with "log time never goes back". That took 10 runs of 10.

**Cause.** With asynchronous writes, Raft 3.7.0 lets a request for votes leave before the candidate's term is on its disk. The other two members' votes are a majority without its own.
Killed then, it comes back in the term before, and the others grant it the same term again.

**Fix.** The requests leave with the acknowledgements, after the sync. See [vote-requests](../vote-requests.md).

**Test.** `TestACandidateCannotWinBeforeItsTermIsOnItsDisk` in `internal/node`, and the plant `vote-request-before-term`.
