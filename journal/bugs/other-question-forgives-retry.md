# other-question-forgives-retry

Status: fixed.

**Found by** the independent test of the core's rules, by a model.

**How it showed.** An agent was rejected for one part of a board. A stale retry then passed on another part, which had been current at that rejection, 6 times of 6. The same went for two searches of one folder.

**Cause.** A rejection kept only the hashes of names, and every earlier read of such a name was taken to be known as stale.

**Fix.** It also keeps the hash of each subject of which it named a read that the session had. Only those excuse a read, or begin its age afresh. The whole of a shard stands for its parts, unless it is a refusal's read, which the agent can end without reading those again. The test of this fix found that exception. It waits for `finalize`. The script shows 0 of 6.

**Tried, or not built.** The new hashes first had a list of their own. That made each session 24 bytes larger, and `TestLoadedSessionsStayWithinTheirBudget` failed by 0.2%. They share the list of names now.

**Siblings.** A listing no longer excuses a search, nor a search a listing. An `unread_target` excuses nothing, nor does a `stale_read` for a write's wrong `version`. The fetch after a rejection used to end all forgiven reads, and now ends those that were named. See also [long-rejection-forgives-retry](long-rejection-forgives-retry.md).

**Cost.** While a node is away, an agent loses an attempt in more cases, but still two at most.

**Test.** `TestRejectionExcusesOnlyTheReadThatItNamed` in `internal/node`. Seeds find the plant `rejection-names-every-question`.
