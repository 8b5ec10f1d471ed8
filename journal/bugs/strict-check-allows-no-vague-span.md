# strict-check-allows-no-vague-span

Status: fixed.

**Found by** the simulation, in one of 106 histories without faults.

**How it showed.** In scope `commit`, a commit got `unread_target` beside a parallel accept. The checker said that the shard had been read.

**Cause.** The check was wrong. A span is vague if its barrier comes over 100 ms after the first byte, and a read that an accept has retired in it then permits no write. The check took that to need a fault.
But a node asks for the barrier only once it has the whole head, and simulated agents also pause within a head. A few barriers are slow themselves.

**Tried.** Nothing in the product. It goes by age because a stall or a pipeline dates a request too early, and the socket does not say which dates are exact: see [kb8-first-byte-window](kb8-first-byte-window.md). A higher bound would let a commit write on a fetch that its sibling had retired.

**Fix.** The simulation marks a commit as vague unless its traces show that the barrier came in time. They show that if the same process answered within those 100 ms either the commit, or a fetch that it began after reading the commit's head. The checker adds a commit that another copy may have overtaken. The mark excuses only an `unread_target` beside an accept in scope `commit`.

**Cost.** A slow upload to a node that served no such fetch is marked too: in 20 seeds without faults, 1,633 of 5,141 commits that had no answer within 100 ms. The mark excuses no accept.
A build that logged its vague spans had 224. By their times, 95 were of marked commits and 127 of keys with several copies. One was beside a reset, and one matched no slow commit.

**Test.** `TestAParallelAcceptDisownsAFetchOnlyIfASpanWasVague` in `internal/verify/check` fails without the fix. `TestASlowCommitIsVagueUnlessItsNodeHasAnsweredInTime` in `internal/verify/sim/world` has the marks. The history that first showed it was not kept, so it was not checked again.
