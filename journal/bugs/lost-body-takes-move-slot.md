# lost-body-takes-move-slot

Status: fixed.

**Found by** the work on [stuck-move-blocks-rebuild](stuck-move-blocks-rebuild.md), which left it.

**How it showed.** A node died, and the other copies of one of its bodies were damaged. That partition's move rightly never ended, but it kept one of its newcomer's places for moves. With all those taken, no other partition was rebuilt there.
It was shown in a test with one place, and not on real processes, which have four.

**Cause.** Placement counted every move that had not ended as work in progress.

**Fix.** A node reports the partitions in which it lacks only bodies that their sources have denied having. A move of one of those takes no place, on its newcomer or its sources. It goes on asking, and still ends only once the copy is whole.

**Options that lost.** Calling the move off would send it from node to node for ever. Starting only moves of whole replicas would delay a rebuild under load, when each replica often lacks the latest body, and would miss damage that only the move finds.

**Cost.** One byte in each report. When the body's holder returns, more than four moves may fetch at once, within the usual megabyte.

**Test.** `TestMovesThatWaitForALostBodyHoldUpNoOthers` in `internal/node`, which fails without the fix. It also shows that the last copy of the body is kept.
