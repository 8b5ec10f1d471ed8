# dead-page-wedges-follower

Status: fixed.

**Found by** the independent test of the fixes to deadlines and the feed, by a model.

**How it showed.** A node died between sending a page and settling it, and the follower asked for a shorter page. After one more write, each of its commits got the same `stale_read`, though it did what that said.

**Cause.** The rejection named the feed's read that was first in the log, and not the lowest. So the page that it asked for left a gap. That had cost one more rejection. Since the fix of [next-poll-strands-feed-read](next-poll-strands-feed-read.md), such a page waits for the earlier ones, and the dead node's was never settled.

**Fix.** A rejection names a feed's lowest stale read.

**Cost.** None.

**Test.** `rule16-a-follower-gets-past-a-dead-page.txt` in `internal/gateway/testdata`.
