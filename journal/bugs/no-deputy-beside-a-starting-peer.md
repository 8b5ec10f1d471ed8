# no-deputy-beside-a-starting-peer

Status: fixed.

**Found by** a test of whole nodes, written to check the fix for [vote-for-unused-id](vote-for-unused-id.md).

**How it showed.** A and B were a pair. C started at the moment at which B was told to stop. A and C then answered 503 until B returned, though both had sound disks.
If C started 120 ms earlier, or after the stop, they served.

**Cause.** B heard both peers, so it took both to be staying up, and [named no deputy](../clean-stops.md#the-rule). But C had no proof yet. Once B had gone, nobody could answer for it.

**Fix.** A peer whose last reply says that it has no proof does not count as staying up, if the other peer has one. That other peer is then the deputy.
The exploration already lets a stop name either peer, so safety does not rest on this choice.

**Cost.** B then needs A to run again, as after any stop with a deputy.

**Test.** `TestTheThirdMemberStandsInThoughItStartsDuringTheStop` in `internal/node`.
