# small-memory-collects-without-a-break

Status: fixed.

**Found by** an independent check of the promises under faults, by a model.

**How it showed.** Three nodes had `--memory 192MiB`, under about 2,500 requests a second. One was cut off for 7 s, so requests piled up on it.
It answered 49 of them after 4.25 to 6.1 s. On a busier machine a leader stalled for 5 s when a paused member came back, and was deposed. No answer was wrong.

**Cause.** The heap's limit was 112 MiB less the cache. Stacks, metadata and fragments count toward it, which left the collector a goal of about 66 MB.
The live heap was 55 MB at rest, in no one place, and waiting requests took it past the goal. The collector then ran up to 23 times a second, freed next to nothing, and made requests wait longer still.
The cache gives way to the heap, but had nothing left to give.

**Fix.** The limit never falls below what leaves room for garbage: half the live heap, and 64 MiB at most. In the same scenario, run once, the slowest answer took 3.99 s.

**Not chosen.** A higher minimum for `--memory` only moves the cliff. Room without a cap could get a node with a large budget killed.

**Cost.** A node whose live heap fills its limit takes up to 64 MiB more. Others are unchanged.

**Test.** `TestAHeapThatFillsItsLimitKeepsRoomForGarbage` in `internal/base/memory`, which failed before.
