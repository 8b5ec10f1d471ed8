# verify-races-drop

Status: fixed.

**Found by** the independent test of the code against its libraries and protocols, by a model.

**How it showed.** `restore --verify` of a sound place said "missing or damaged", if the follower dropped its oldest base meanwhile. With `--keep 4s` and slow reads, 2 of 10 checks did. `d6ae0848` has it too.

**Cause.** The check listed the place once, and took any object that had gone for damage.

**Fix.** If its only faults are gaps and missing objects, it lists the bases again. If the oldest is now a later one, it starts again from that, and reports only on what it then reads.
If all that it listed has gone it lists afresh, and after three such lists it fails, saying that nothing was verified.
A restore of one moment is unchanged: if its base is dropped, the place no longer has that moment.

**Cost.** After a drop, bases that had passed may be read again.

**Tests.** `TestADropDuringAVerificationIsNoDamageAndHidesNone` and `TestAVerificationThatIsAlwaysOvertakenIsNoSuccess` in `internal/cli/continuous` failed before.
