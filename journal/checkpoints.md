# Resuming from a checkpoint

## The problem
An agent reads a budget, and its framework saves a checkpoint. Its write is rejected, and it reads again and writes a sound plan. The run is then resumed from the checkpoint.
The session has the new read and the agent's memory has the old one, so the rejected plan passes. No server can see that, so the launcher must say it.

## The options

| the launcher | what goes wrong |
|---|---|
| takes each key from its tool call | The saved call gets its first outcome. But a new call, made from the old memory, passes. |
| resumes in a fork that was made at the checkpoint | Keys belong to a session, so a saved append that had been accepted is applied again. |
| runs each step in a fork of the step before | Keys and reads are both right, but a copied read permits no write. No overwrite would ever pass. |
| **forks at each checkpoint, and on a resume resets the session and forks that back** | Keys outlast a reset, so both cases hold. The first overwrite after a resume needs a new fetch. |

The third was my first plan, until I read what a fork copies. The server needed no change.

Two details come from LangGraph. By default it saves a checkpoint beside the next step, which could by then have replaced a read, so the example asks it to wait.
It also keeps the results of parallel calls that ended before a crash, so the reads are saved with those too.

`examples/sub-agents/checkpoints.mjs` has three tests, with a scripted model. Taking out the restore, or the keys, makes them fail.
