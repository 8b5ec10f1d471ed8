# revert-against-old-nodes

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** In a mixed cluster a node of `d6ae0848` made the plan, and a finished task was reopened. With only such nodes the command failed with `bad_name`.

**Cause.** The plan used the route that both builds have, and the write a form that only the new one has.

**Fix.** The plan uses the new form too, so only a new node makes it. If there is none, the command changes nothing and says to upgrade one.

**Cost.** The new command needs one upgraded node. To fall back on the old route would bring back the reopened tasks.

**Test.** `TestARevertAsksNothingOfANodeThatHasNoTrash` in `cmd/readgate`.
