# declaration-starves-working-agents

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** After the advised command, 10 of 20 agents had no accept. Each had claimed a task before the board was declared, and every commit to another shard got 409.

**Cause.** A session learns its own entries as it writes a declared list. One with none has only read the list, so all of it counts, and a declared list is busy and has no turns.

**Fix.** If a session has had an accept and knows of no own entries under the present declaration, its last 16 writes are replayed from the list's history. Nothing new is stored, so that holds before an upgrade is finalized too.

**Tried, or not built.** Keeping own entries for undeclared shards would cost every PUT. A turn for each starved agent would stop the whole team for each of its commits.

**Siblings.** A change of `--merge-id`, `--merge-stamp` or the kind did the same.

**Cost.** Such a commit looks through up to 10,000 versions, until its session next writes the list. A write from further back is not found.

**Test.** `TestADeclarationStarvesNoAgentThatIsAtWork` in `internal/node`.
