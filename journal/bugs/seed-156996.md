# seed-156996

Status: fixed.

**Found by** a fresh seed of the simulation.

**How it showed.** A rejection showed a shard's new version. The agent got a page of the feed that named the same version, and then echoed the receipt with an append.
That append counted as blind, so it was no decision, and later fetches replaced nothing. A PUT in its place gets `unread_target`.

**Cause.** A page's read takes the place of an earlier read of the same version that permits no write. The read that an echo was still to confirm looked like one of those.

**Fix.** A page leaves the reads of an open offer as they are.

**Cost.** A flag in the page's event, since replicas of both builds must apply an event alike. So the fix begins with `finalize`.

**Test.** `max` in the gateway's script `receipts.txt`.
