# accept-then-rollout-forgets-copy

Status: narrowed. It is open where the accept has a key, or the first copy was lost before the read that is forgiven.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** A stale PUT broke off at one node. Its agent fetched, and appended to a log. The nodes were restarted in turn, and the retry overwrote another agent's write.

**Cause.** An accept that had heard from every node ended the [forgiven reads](../roll-call.md#widened). But it had asked only about its own key, and the other key's first copy was only in memory.

**Fix.** Each node also reports the keys of the session's first copies, and an accept without a key spares the reads if it hears of any.
A node keeps 16 such keys for a session, and at least the latest 32,768 sessions. It reports none whose session it has yet to identify.

**Tried.** Accepts with a key spared them too, if they heard of another key than their own. The retry was then rejected, and 48 seeds passed. But the checker of histories holds that a keyed write ends such a read, and a test that a quiet session holds no roll call failed. So that part was withdrawn.

**What is left,** beside that. A first copy is lost in a restart while its read is current. The agent fetches the same version, and has an accept. The shard changes, the agent fetches again, and the retry passes, since the forgiven read is from after the restart.

**Weighed, and not built.** A read could carry the position of the first fetch of its version, through every fetch that replaces it. That needs a field in each stored record.
Counting forgiven reads whenever any node has ever restarted needs none, but would reject agents that refresh their reads while all nodes run.

**Cost.** A session that has given up a first copy keeps its forgiven reads until its next keyed commit, which is rejected once if a node has failed since.

**Test.** `TestAcceptSparesForgivenReadsWhileANodeHasAFirstCopy` in `internal/node`. There `TestRetryWhoseCopyWasLostInARestartGainsNothingFromLaterFetches` and the keyed case of the first show what is left.
