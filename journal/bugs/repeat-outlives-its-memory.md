# repeat-outlives-its-memory

Status: fixed.

**Found by** a model that narrowed the checker's excuses, and played its forged histories against nodes in memory.

**How it showed.** An agent got `unread_target` for a PUT of `a`. The next agent of that name was told that `b` exists, and then sent the same PUT. Both shards were deleted, and that PUT was accepted.

**Cause.** A request that is repeated unchanged is not held to any later `unread_target`. The earlier agent's copy passed for the new one's, if a reset kept its read, if it was judged after the reset, or if its outcome was replayed. A replay did that in scope `commit` too.

**Fix.** A copy that arrived before the latest reset dates nothing. A replay counts as a copy from its own arrival, and not from its outcome's.

**Cost.** An agent that waits for several locks must fetch them after a reset that keeps its reads.

**Test.** `rule01-repeats-across-memories.txt` in the gateway's scripts. Each of its four rejections was an accept before.
