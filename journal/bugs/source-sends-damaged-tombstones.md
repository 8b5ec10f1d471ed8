# source-sends-damaged-tombstones

Status: fixed.

**Found by** reading the code.

**How it showed.** A node that copied a partition refused a damaged file of tombstones, but its source learned nothing. If that was the last replica, the copy failed again and again until the source's scrub came by.
The scrub reads 1 MB a second, so with a month's tombstones that could take days.

**Fix.** The source checks each page as it reads it for a peer, and treats damage as any other reader does. A message from the receiver would have saved one checksum, but the source would have had to read the page again to believe it.

**Test.** `TestASourceFindsTheDamageInAFileThatItSends`.
