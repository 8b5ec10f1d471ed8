# omission-passes-in-unparsed-text

Status: fixed.

**Found by** [the independent test of the bounds](../bounds-retested.md), by a model. It came with the limit on parsed texts, and was never released.

**How it showed.** A shard had one section of 100,500 lines, and 20 short ones. A PUT of the long one and "(rest unchanged)" got 200, and the 20 were gone.

**Cause.** Past the limit, [the guard against omissions](unmoved-put-erases-entries.md) counted lines in place of entries, and most lines were still there.

**Fix.** Past the limit, a PUT that loses three lines or items needs one more fetch.

**Cost.** So does an honest one. On a busy shard it [may need two](trim-of-busy-shard-never-passes.md).

**Test.** `TestALongEntryHidesNoOmissionPastTheLimits`.
