# pack-test-fails-by-chance

Status: fixed. The fault was the test's.

**Found by** CI. `TestALongSessionsCommitSendsLittleMoreThanAShortOnes` failed in 7 of 48 runs, and in 3 of 36 on release 9.

**Cause.** The cache applies a session's events in batches, and packs 100 ms after one. So up to a batch of the last reads can stay loose, as designed. The commit then sent 1,600 bytes in place of 415.

**Fix.** The test makes its last 500 reads all at once, so that a pack follows them. Its limit and its 3,000 reads are the same.
We first blamed the packer's timer alone: 100 last reads failed in 10 runs of 150, and in 5 of 560 when made at once.
The independent review called that looser, so the test also reads one by one, and bounds the loose reads by what the design allows.
