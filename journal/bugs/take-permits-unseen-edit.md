# take-permits-unseen-edit

Status: fixed.

**Found by** the independent test of parallel commits, by a model, which also saw its two siblings.

**How it showed.** An agent that had read nothing began to upload a patch of `doing/task.json`, and took that task meanwhile. The patch was accepted, and another's text was lost.
After a fetched 404 of the new name, a copy or an append used that text too. And a take that began before a reset let the next agent write what it had taken.

**Cause.** Rule 12 lets a commit build on its session's parallel writes, on the assumption that the session composed them. A take moves another's text, blindly.
Its answer is a fetch that is recorded after the commit, and so also after a reset that came during the upload.

**Fix.** If only parallel commits have written a shard whose text a commit keeps or copies, the gateway looks them up in the record of commits.
If one moved there a shard that the session had not fetched when this commit arrived, the shard is unread: an edit, a patch or a copy gets `unread_target`, and an append or an add is blind.
A mark on the take's revision would have needed version 8, and would have missed a move whose source was fetched too late.
The answer to a take counts like a HEAD if the session may have had a reset since the take arrived. That holds for a replay too.

**Cost.** One search of the session's partition for such a commit, unless its shard existed and has had only one parallel write. If the record has lost one of those commits, the shard counts as unread.

**Test.** `rule12-parallel-takes.txt` in the gateway's scripts.
