# Who says that a backup is healthy

## The problem
Three bugs had one shape: [an unreadable object](bugs/unreadable-object-stops-bases.md), [a stalled download](bugs/stalled-download-blinds-backup.md) and [a stop after damage](bugs/follower-exits-0-on-damage.md).
The tail reported the age after each upload, unless the keeper had told it not to. So whatever silenced the keeper passed for health.

## The options
| option | verdict |
|---|---|
| the tail reports while the keeper's last check is recent | Not built. A base can keep the keeper busy for minutes, so the limit would be either a false alarm or that long a lie. |
| the keeper reports after each check | Not built. The age would swing up to 15 s, and to minutes during a base. |
| **a checker of its own reads each segment at once, and reports** | Built. It makes no more downloads than before. |

The keeper reads bases, and offers the newest sound one. The checker finds a chain from that to the tail's end, reads what it has not read, and reports the time at which the tail had come so far.
So a report is of a moment whose every object has been read. If anything hangs or fails, there is no report, and the age grows. The exit status is one more run of the same code.

An object counts as read while its name, size and tag stay the same, and for 6 hours. An upload returns the tag, so a new segment is not read again when it is first listed.
Old segments are read again sixteen at a time between new ones, so that this raises no alert.

## Limits
A deleted or rewritten object passes for up to 15 s, and silent rot for up to 6 hours. Reading back tests each object's checksums, and not that deltas lead from one to the next: `restore --verify` does that.

## A suspicion that was wrong
The review suspected that the tail gets 503 for ever once every copy of a version is damaged. We built a rule that took a base, and left a gap, after long failure (9c350f09), and tested it with a proxy.
Then we damaged the real blob on one and on three nodes of d6ae0848. As soon as the shard had been written again the cluster answered 410, and the follower mended the gap within 3 s.
Until then no base can be had either, and the age grows. So the rule gained nothing, and we took it out.
