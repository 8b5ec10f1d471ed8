# second-vouch-changes-replay

Status: fixed.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** After two vouches, the replay of a rejection from between them named version 2, where the first answer had named the floor.

**Cause.** An outcome from before the latest floor was shown with no floor at all.

**Fix.** It is shown with the floor that was in force at its position, which the map's losses have.

**A wrong step.** The first form applied the floor in a line of its own. The simulation hides the floor from its checker by editing the one line that did so, and a quarter of its seeds failed.

**What is left.** The map keeps no floor of a restore once a loss has followed it. A replay from between the two still names the stored version.

**Test.** `TestARejectionFromBetweenTwoLossesIsReplayedAsItWasGiven` in `internal/node`.
