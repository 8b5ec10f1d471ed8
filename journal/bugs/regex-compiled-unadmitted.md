# regex-compiled-unadmitted

Status: fixed.

**Found by** the independent test of floods, by a model.

**How it showed.** 600 searches at once for `^[\p{L}\p{N} ]{1,400}$` took a node with `--memory 640MiB` to between 2 and 4 GB. Half had no answer in 10 s, and other agents got 503.

**Cause.** There were three. A search was compiled before any work was charged, so all compiled side by side. For an anchored pattern, package regexp makes a second, one-pass program,
with a copy of the class's ranges for each repeat: 8 MB here. And our own sieve went through all 400 copies of the class, for 18 ms.

**Fix.** The gateway charges a search by the text of its patterns (`Query.Cost`), and only then compiles it, in a turn on the cores that scans share. The memory stays charged while the search waits.
An empty group before the expression keeps the one-pass program from being made. The sieve takes a long repeat for an endless one, which only lets more lines through.

**Sibling.** A commit kept the patterns of every search that it had checked: 34 MiB for 30, and a session may have 1,000. It now lets go of each after its check.

**What failed.** Admission and the empty group alone kept the node at 216 MiB, but the slowest search still took 3.6 s. Timing each step against its charge showed the sieve. Now it takes 0.1 s, with 88 MiB.
A limit on a pattern's weight was not tried, since it would refuse searches that work today.

**Cost.** Anchored patterns are matched without the one-pass program, and a commit that is sent back twice compiles its searches twice. Neither was timed.
A commit's check is bounded by its turns on the cores and by 16 searches at a time, and is not charged for their patterns.

**Tests.** `TestAPatternTakesNoMoreMemoryThanItCosts` and `TestALongRepeatIsNotGoneThroughForItsSieve` in `internal/base/grep`.
`TestASearchIsCompiledOnlyOnceItHasBeenAdmitted` and `TestACommitKeepsNoPatternsOfTheSearchesThatItHasChecked` in `internal/gateway`.
