# declaration-starves-working-agents

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** After the advised command, 10 of 20 agents had no accept. Each had claimed a task before the board was declared, and every commit to another shard got 409.

**Cause.** A session learns its own entries as it writes a declared list. One with none has only read the list, so all of it counts, and a declared list is busy and has no turns.

**Fix.** If a session has had an accept and knows of no own entries under the present declaration, its last 16 writes are replayed from the list's history, which a node asks for once after each change of the settings. Nothing new is stored, so that holds before an upgrade is finalized too.

**Tried, or not built.** The first version replayed only for commits to other shards. Its test passed, but in a real team 14 of 20 agents still starved: they finish a task by removing their claim, which was not known to be their own. Keeping own entries for undeclared shards would cost every PUT. A turn for each starved agent would stop the whole team for each of its commits.

**Measured.** `team-plain` ran for 200 s with 20 agents, and was declared after 80 s. It finished 18 tasks on release 9, 18 with the first version, and 50 now. Each was run once.

**Siblings.** A change of `--merge-id`, `--merge-stamp` or the kind did the same.

**Cost.** A node keeps the authors of up to 10,000 versions of a list, and 100,000 in all. A write from further back is not found. A read from before the declaration still costs one rejection.

**Test.** `TestADeclarationStarvesNoAgentThatIsAtWork` in `internal/node`.
