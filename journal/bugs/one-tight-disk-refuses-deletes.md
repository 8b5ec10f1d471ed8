# one-tight-disk-refuses-deletes

Status: open.

**Found by** [the independent test of full disks](../full-disks-retested.md), by a model.

**How it shows.** Three disks of 1 GiB had 863, 863 and 169 MiB free. A session deleted objects of 2 MiB by S3 at the third node. After 48 MiB each delete got 503, with the advice to purge the trash. The same delete passed at another node. Nothing is lost.

**Cause.** For [a session's share of the trash](one-agent-fills-the-trash.md), `roomForTrash` in `internal/gateway` takes every disk to be like the node's own. If that is tight, the share is the least, 32 MiB.

**What was weighed.** Neither was built.

| option | why not yet |
|---|---|
| Apply no share at a node whose own disk is tight | A loop at that node could again get everybody's deletes refused, which is worse. A disk that is nearly tight would still refuse. |
| Go by the room that a majority has | This is the fix. But nodes tell each other only whether they are full, so it needs a new message. |

**Test.** `TestOneTightDiskRefusesNoDeletes` in `internal/node`, which is marked.
