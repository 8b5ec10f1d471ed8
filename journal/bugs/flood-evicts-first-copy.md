# flood-evicts-first-copy

Status: fixed.

**Found by** the independent test of the core, by a model, at `884f4ed1`.

**How it showed.** A stale commit with a key got 429. Another holder then got 70,000 429s at that node. The agent fetched the shard, its client repeated the commit, and that was accepted.

**Cause.** A node keeps its latest 32,768 to 65,536 first copies. It dropped the others without a trace, and a missing entry meant a new commit.

**Fix.** The table notes that it has dropped something, and the node places that in the order. Up to there it answers a roll call as a node that has restarted does, so the stale read that the fetch replaced counts once more.
Until the node has had an answer from the leader it claims to know nothing, since it may have been cut off. A node that has dropped anything also holds a roll call for each keyed commit whose session has read, since it may have been told of a copy that another node still has.

**Siblings**, which are all the users of `recent.Map`.

| table | once an entry is dropped |
|---|---|
| first copies by session or by sender; other nodes' copies and notices | as above |
| tools' writes that had no decision | the latest that was dropped counts for every session, so a run that began before it replaces no stale read |
| connections on which rclone was rejected | none is dropped while it is open |
| rejected listings, checked searches, signers, settled names, sessions in a quarantine | a missing entry already rejected, or had the work done again |
| broken-off uploads | not changed at first; [a filter now keeps their tags](../forgetting.md) |

**What is left.** A forgotten copy is now exactly one at a node that has died, so [kb7](kb7-retry-after-503.md)'s limit holds for it: another commit may have had the rejection, or have cleared the read.
Dating every unknown key by the oldest dropped copy would close that, but would reject a new key after a fresh read too, for good.
The rest of a broken-off upload passes for a whole body if 32,768 other slow or refused uploads come before a library's own retry. That is a case of [rest-of-stream-passes](rest-of-stream-passes.md). The side that rejects would refuse everybody's PUTs, and any holder could bring that about.

**Cost.** One needless rejection for a session whose fetch replaced a stale read from before a flood. One more round trip for some keyed commits, at a node that has had a flood.

**Tests.** `TestRetryGainsNothingFromAFloodThatPushesOutItsFirstCopy`, `TestRetryAsksForAFirstCopyThatItsNodeHasHeardOfAndForgotten`, `TestAToolsWriteThatIsPushedOutStillCounts`, `TestOnlyWhatIsSparedOutlastsAFlood`.

The second of those failed in 4 of 385 runs, since it slept for exactly the 5 s of `KeepReplaced`. It now sleeps 4.5 s. A second reader, a model, found it as strict: without the fix it still accepts a stale commit, and fails.
