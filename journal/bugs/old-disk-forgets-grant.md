# old-disk-forgets-grant

Status: fixed.

**Found by** a model, by reasoning, as it added an old disk beside a twin to the exploration. A test of whole nodes then showed it. It was not run on real processes.

**How it showed.** A copy of a directory took its node's place by proof while the original was cut off. A voter was then killed, and started on a disk from before it had granted the copy's tenure.
It elected the original, while the third voter elected the copy, and both sides served.

**Cause.** The voter's note let it resume with no proof. The note covered its votes and entries, and the disk lacked none of those. But a grant is a promise too, and only the disk had it.

**Fix.** The note keeps the 16 newest grants, from the sync that stores each, and a start takes them back.

**An option that lost.** A note could give no right to resume once the disk is seen to be older. That would end the promise that a node whose host kept running needs no word from an absent member.

**Siblings.** The same disk also forgets barred keys. Such a host still has an earlier tenure, and a later one takes a proof from a voter that bars it. After a reboot there is no note, and the proof brings the grants back.

**Cost.** About 11 bytes of the note for each grant.

**Tests.** `TestAnOldDiskBesideANoteStillRefusesAnEarlierTenure` in `internal/node`, which failed before. The exploration elects two leaders in one term if the note keeps no tenure.
