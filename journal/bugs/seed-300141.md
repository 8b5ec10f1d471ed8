# seed-300141

Status: open.

**Found by** a fresh seed of the simulation, at `dd40fdd2`, where it repeats.

**How it shows.** A session is reset, and its next rejection names no read from before that. A commit 0.8 s later, with a new key, is rejected for two such reads. It had other stale reads too, and it passed once the agent had read again.

**Cause.** It has not been traced. One copy of that commit went to a node that had just been slow for 0.75 s, and that had left a commit from before the reset unanswered. That node may have dated the new commit from before the reset.

**Test.** None but the seed, since any change draws it anew.
