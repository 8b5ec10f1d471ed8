# A forked session stayed unpacked

Status: fixed.

A gateway never [packs](../packs.md) a read from its session's latest change, and all of a fork's copies are that. If no read came within 100 ms, the one try packed nothing, and counted all 900 as reads that cannot be packed.
The session then took 150 KB, and each commit asked for all its versions, until it had gained some thirty more reads. A busy cluster answers slowly, so this struck when it could least afford it. No answer was wrong.

It was found by reading the code. The copies are now [a pack from the start](../forks.md).

Test: `TestTheRecordTakesAForksCopiesFromItsEvent` and `TestWhatAForkedSessionSends` in `internal/node` hold the first commit to the bytes that a pack allows.
