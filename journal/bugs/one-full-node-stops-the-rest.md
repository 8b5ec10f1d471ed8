# one-full-node-stops-the-rest

Status: fixed.

**Found by** [the independent test of full disks](../full-disks-retested.md), by a model.

**How it showed.** One node of three had 16 MiB free, and was cut off for 4 s. When the cut healed, the two sound nodes refused all reads and commits for about 5 s. With only the link between the followers cut, the leader refused for as long as that lasted.

**Cause.** A node that is out of room takes those that do not answer it to have none. It then says that it is needed, and every hearer believed that.

**Fix.** A hearer believes it only if it finds the same. It takes a node to have room if the leader hears that node, and it has not pleaded for 5 s. No message has changed.

| option | why it lost |
|---|---|
| A later plea withdraws the earlier one | It does nothing for a link that stays cut. |
| The pleader goes by the leader's list of silent nodes | A leader that is cut off has a list of its own. |

**Result.** With the same script, no request was refused: in three cuts that healed, and in 30 s of a cut link.

**Cost.** If two disks are low, and a third node cannot hear one of them, that node goes on taking agents' requests. The low nodes then use their reserves and wait, which loses nothing. A low node that led when it was cut off may still believe itself, for 5 s after the cut.

**Test.** `TestALowDiskBehindABadLinkStopsNoOtherNode` in `internal/node`.
