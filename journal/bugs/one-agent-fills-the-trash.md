# one-agent-fills-the-trash

Status: fixed.

**Found by** reading the costs in [the trash's record](../trash.md), by a model.

**How it showed.** Three nodes had 800 MiB of room for the trash. One session put and deleted objects of 4 MiB by S3. After 98 of them its deletes were refused, and so were those of six other sessions.

**Cause.** The trash took whatever room there was, first come, first served. A quota did not help, since a delete leaves its folder.

**Fix.** A session may keep no more in the trash than the room that is left, and a holder's sessions together seven times that. So the limit needs no setting, and nobody meets it on roomy disks. Each session gets 32 MiB in any case, and operators have no limit.
A gateway has the trash counted once it has itself added its part of an eighth of the room, and after a refusal, which is how it learns of a purge. It spends a tenth of the time on that at most. Nothing is stored or sent.

| option | why it lost |
|---|---|
| Expire the oldest entries early | The loop would push out what others may need back. |
| Count the trash in a folder's quota | It does nothing by default, and a team at its quota could no longer make room by deleting. |
| Count only in each gateway's memory | It would miss purges, expiry, restarts and the other gateways. |

**Result.** The same loop was refused after 67 objects, with 254 MiB of the room left, and the six other deletes passed. Each object also leaves an old version, so the loop took more than half.

**Cost.** One honest session that deletes more than the disks have free is stopped at about half of what it could delete before. A count is a `trash list`. The first delete after a purge may still get 503.

**What is left.** An agent that goes on writing while its deletes are refused fills the disks with current shards, unless its folder has a quota. Without tokens, a loop that takes a new session each time is not recognised. A gateway goes by its own disk.

**Tests.** `TestASessionThatFillsTheTrashLeavesRoomForOthersDeletes` in `internal/node`, and `TestALoopTakesOnlyItsShareOfTheTrash` in `internal/gateway/quota`.
