# window-is-set-too-seldom

Status: fixed.

**Found by** CI: `TestADiskThatTurnsSlowIsNotTakenForOverloadForLong` failed under the race detector. It then did so in 9 of 40 runs, and in 5 of 15 with the ration of before [its last changes](../ration.md).

**How it showed.** After a disk had turned slow, admission held requests back for over 20 s, where 10 is usual.

**Cause.** A node looked at its window only after a certain amount of work. A window that has been cut lets little be done, so up to 2.8 s passed between two samples. It takes three to see that the cuts are in vain.

**Fix.** Any late request brings a look. 30 of 30 runs under the detector then gave the same figures.

**A wrong guess first.** Without the detector, 1 run in 40 failed for another reason: a lull raised the usual time, and left the window to grow by steps. That is mended too, but it changed nothing under the detector.

**Cost.** A request that has taken over 400 ms takes the pool's lock once more. That was not timed.
