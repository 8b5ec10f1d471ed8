# Bundles are given up twice

Status: fixed.

**Found by** a simulation in which every run tried to end with the loss of a site and its bundles. Three of about 130 seeds failed. No release had groups.

**How it showed.** A second after the nodes had been started again, the status still named `give-up-bundles`. The operator ran it again. Then most nodes, or all, exited and asked for an empty directory.

**Cause.** A node that has just started can read the log before its map shows the loss, and so waits for the lost bundle once more. The leader took that report for a new holdup.
Its second loss began at the same position, and so covered the first quarantine, which nodes had saved.

**Fix.** A node that waits for an entry which is already given up does not count as blocked, so the command is refused. The status may still name it for a moment.

**Test.** `TestAnEntryIsNotGivenUpTwice` in `internal/consensus`.
