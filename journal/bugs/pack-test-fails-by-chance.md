# pack-test-fails-by-chance

Status: fixed. The fault was the test's.

**Found by** CI. `TestALongSessionsCommitSendsLittleMoreThanAShortOnes` failed in 7 of 48 runs, and in 3 of 36 on release 9.

**Cause.** The packer runs 100 ms after it is wanted, so it can run just before a session's last few dozen reads. Those are too few to pay for a new pack, and stay loose, as designed. The commit then sent 1,600 bytes in place of 415.

**Fix.** The test makes its last 100 reads all at once, so they are packed together. One after another they could outlast the packer's wait, and 10 runs of 150 still failed. Its limit and its 3,000 reads are the same.
