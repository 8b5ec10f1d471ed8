# commit-asks-each-giver-in-turn

Status: fixed.

**Found by** the independent test of the core's rules, by a model.

**How it showed.** A parent had joined 4,000 children, each of which left it a [reserve](../undoing.md). Each of its commits took about half a second.

**Cause.** It asked 64 givers at a time, and each held a roll call and a barrier of its own.

**Fix.** All givers share one roll call and one barrier. On three processes, on a machine at a load of 60 to 90 on 32 cores, three runs of nine commits had medians of 357, 366 and 354 ms before, and 139, 111 and 98 ms after.

**Tried, or not built.** A commit still takes two views of each giver. It cannot stop asking, since a giver may cancel at any later time.

**Test.** `TestGiversOfManyReservesShareOneRollCall` in `internal/node`.
