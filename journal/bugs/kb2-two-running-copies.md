# kb2-two-running-copies

Status: fixed.

**Found by** the work on restarts, which left it as a documented limit. The independent test of hosts, by a model, showed it on real processes.

**How it showed.** A cut-off node's directory was copied to another host. The copy resumed the member ID while the others had no leader. A later split gave each copy a majority, and two conflicting commits got 200.

**Cause.** A proof bounded what the ID had promised, and did not stop the original from promising more.

**Fix.** [Tenures](../hosts.md#tenures). They need no key, so they hold for a cloned machine and for `up`'s nodes too.

**Siblings.** A copy that takes a new ID is swapped in one entry, since its disk has run the old one. If the original came back just then, both sides committed, and two nodes exited. The test for that failed before the fix.
A note on a host that a directory had left was a lead too. Our test of it passed before the fix, because a peer remembered the later disk.

**What is left.** A copy counts as that node's one old disk. With `--trust-disks` a copy needs no proof, and so shuts nobody out; that flag is for hosts where no directory is ever copied.

**Cost.** A process that is refused has to prove its disk again, though it never stopped. So a second host that is started by mistake, and is granted the number during a cut of over 2 s, costs the first one a new member ID.

**Tests.** `TestACopyThatResumesBesideItsOriginalElectsNoSecondLeader`, `TestAnOriginalThatComesBackDuringItsCopysSwapElectsNoSecondLeader` and `TestANoteOnAHostThatADirectoryHasLeftProvesNothing` in `internal/node`; the exploration; the simulation's fault `replaced host comes back`.
