# cancellation-revives-dropped-fetch

Status: fixed.

**Found by** the independent test of the fixes to grounds, takes and quotas, by a model.

**How it showed.** An agent left a GET unread, committed elsewhere, and read the same shard by MCP. It dropped the GET, and then cancelled the MCP read. Its PUT was accepted, and erased text that it had never seen.

**Cause.** A take-back did not look among the records that a cancellable fetch had replaced. The cancellation brought the GET's record back with its right to write.

**Fix.** It looks there too, and in the ended records that a commit in flight may be judged by. The take-back's event asks for that only in version 8, so that replicas of both builds agree until then.

**What was left, until version 9.** After two cancellable fetches only a summary is kept of the GET. That permits no write, but a stale read that the GET had replaced does not count again. That is a case of [dropped-fetch-still-helps](dropped-fetch-still-helps.md).

**Cost.** One byte in a take-back.

**Test.** `rule06-dropped-fetch-stays-dropped.txt`.
