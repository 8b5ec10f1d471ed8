# rclone-retry-at-another-node

Status: fixed.

**Found by** a tester, a model, which ran rclone 1.60.1 through a TCP relay that gave each connection to the next of three nodes.

**How it showed.** An agent synced a folder with 12 subfolders down, another session created a shard there, and the agent ran `copy` or `sync` to upload a new file.
That was rejected, but rclone's own second or third attempt stored the file, in 31 of 40 runs. With one node, or with `--retries 1`, it did in none of 10.

**Cause.** Each attempt lists the folder again, which replaces the stale listing. [The guard](../s3.md#rclone) was only on the node that had sent the rejection, and rclone lists subfolders on several connections.

| option | stale writes in 40 runs |
|---|---|
| A listing by rclone begins, for rule 4, when its connection was opened. | 13. We had guessed that all its connections are older than the rejection. But it goes on opening them until it ends. |
| A listing by rclone replaces nothing if its connection's last request lay in that folder. One attempt goes only from a folder to what is in it. | 0 |

We took the second. It also keeps the listing that `rclone cat` makes, and shows nobody, from replacing a stale one.

That left a retry on a new connection, or on one whose last request lay elsewhere. We had meant to ask every node for its rejected connections, which works only while all answer.

**Fix.** [A run's listing replaces a stale one only once the run has ended with no commit decided.](../tool-runs.md) The leader knows that for all nodes. Through such a relay, none of 12 agents got a stale write through in two runs each, and all 12 got through after copying the folder down.

**Test.** `TestRclonesRetryAtAnotherNodeReplacesNothing` in `internal/server/httpapi`.
