# patient-holds-fill-node

Status: fixed.

**Found by** the independent test of the core under overload and faults, by a model.

**How it showed.** With `--patience 5m` and `--memory 640MiB`, 1,500 agents wrote five shards of 50 KB at one node. Agents on other shards got 429, and so did `/metrics`.

**Cause.** A request that is held for a turn gives back its work, but keeps its charge in the room for being there. Nothing bounded the sum, and each place that came free went to a writer that was then held too.
Patience only makes that happen sooner: with more writers the default holds fill the node as well.

**Fix.** Holds for turns may have half of that room, and patient ones half of that. A request past the second bound gets the default hold, and one past the first gets none.

**What lost.** Dropping a held rejection's body would only move the threshold. One bound for both kinds would let the long holds take it all, and leave newcomers no hold. Neither was built.

**Cost.** Writers past a bound make more attempts in vain, as under the default patience or without turns. They got 429 before.

**What remains.** A commit with a body of over 64 KiB keeps that in the pool of buffers during a default hold, which [is now bounded too](held-commits-keep-buffers.md).

**Test.** `TestWritersThatAreHeldForTurnsLeaveRoomForOthers` in `internal/server/httpapi`, and `TestHoldsForTurnsGetShorterAsTheyFillTheNode` in `internal/gateway/admission`.
