# kept-note-confirms-old-copy

Status: fixed.

**Found by** a model that ran real processes, and had not written the code.

**How it showed.** Three hosts stopped together, and A's directory was copied. A and C started again, and committed. A rebooted on the copy, C was replaced by an empty host, and B started in its old boot.
The cluster served without 24 acknowledged commits. `42a5c23` waited for a vouch.

**Cause.** B confirmed A's stop note by [the rule for a lost volume](../clean-stops.md#a-lost-volume). That rule is meant for pods, of which two cannot run without the third. But B had found its own note, so it knew that these were no such nodes.

**Fix.** A node whose note has outlived its stop confirms no stop note beside an empty host.

**[The limit](old-copy-passes-on-its-note.md).** If B reboots too, the three look just like pods that have lost one volume, and the commits are lost. Both disks that had them are then gone, which is beyond the promise.
`42a5c23` also lost them when C kept its key and lost only its data and its note.

**Cost.** If all stop, one host is replaced and only one of the other two reboots, that one needs a vouch, as in `42a5c23`.

**Test.** `TestAHostThatKeptItsNoteConfirmsNoStopNoteBesideAnEmptyHost` in `internal/node`.
