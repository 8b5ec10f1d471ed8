# seed-155754

Status: fixed.

**Found by** a fresh seed of the simulation.

**How it showed.** A parent searched a folder and found nothing. It wrote a match, which another removed, and forked a child. The child made the same search, and found nothing.
Then another session wrote that same match again, and the child was joined. The parent's next commit was accepted, though the child's search had gone stale.

**Cause.** The child had two reads of the search with one answer: the parent's and its own. A fork or a join copied only the older of such reads, as it does for a part.
But a search excuses its session's own writes since its position. By the older read, the match was just what the parent had written itself.

**Fix.** Searches from different positions are each copied. A listing, a part and a whole shard are stale at an older read whenever they are at a later one, and each read of the feed was copied already.

**Cost.** A fork or a join may copy a few more reads. No format changes.

**Test.** `mum` in the gateway's script `search.txt`.
