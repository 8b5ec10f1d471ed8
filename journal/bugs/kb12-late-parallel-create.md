# kb12-late-parallel-create

Status: open.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** In scope `commit`, an agent reads X and creates A. A teammate changes X. The agent then creates B, the other half of its plan, and that is accepted, 10 times of 10.

**Cause.** The accept of A retires the reads (rule 8), and a create needs none (rule 6).

**Fix.** None is possible. Agents that split a plan should use scope `session`, or send one commit.

**Tried, or not built.** Checking a commit with no reads against those that the last accept retired would reject rule 8's own example.
To refuse every commit that has no reads would stop an agent that only creates, and for good, since it has nothing to read again. As an option it would leave the default as it is.
The default scope, `session`, already rejects this history.

**What is left.** "B is the rest of the first plan" and "B is a new task that only creates" are the same requests at the same times, and rule 8 demands 200 for the second. A half whose first byte came before A was decided is checked, and [dating](../dating.md) now finds more of those.

| request, with the same bytes at the same time | must be accepted | should be rejected |
|---|---|---|
| `GET X` | The agent plans A. | It plans A and B. |
| `PUT A`, 200 | It forgets, and gets a task that needs no read. | It keeps B to send. |
| a teammate's `PUT X`, 200 | | |
| `PUT B`, whose first byte comes after both answers | B rests on nothing. | B rests on the old X. |

The two differ only in the agent's memory, of which no node has any record. No waiting time separates them, since either agent can be quick or slow.
Scope `commit` is the operator's word that the first is what happens.

**Test.** `TestSecondHalfOfAPlanIsCheckedAgainstItsReadsInScopeCommit` in `internal/node`.
