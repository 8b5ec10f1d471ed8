# KB24

Status: narrowed, still open.

**Found by** the project's own benchmarks, and by an independent check, by a model. These are three events that were never fully explained.

**A lost wake-up: fixed, and now tested.** A request to a quiet node waited until another connection came, 13 times in 552,240. [The fix](../batches.md#a-lost-wake-up) had no test, since the race is narrow.
`TestInputThatComesAsThePollerGoesToSleepWakesIt` in `internal/net/socket` now builds that state on purpose: the gate holds an event that Go has forgotten, and input has come since the last poll.
It hangs with the fix taken out. The poller also has a pulse now, so any other lost wake-up would cost one beat of that, and no more.

**A node that stopped answering: probably fixed.** It fits [the deadlock](../leader.md) that `96ef93a` removed, which that build had, but no dump of its goroutines was taken.
`TestBatchesMayBeAnnouncedWhileACommitLooksForAHangUp` in `internal/node` shows that deadlock.

**A leader deposed with no fault, once, on 60 servers: open.** The cause was not recorded. [Two candidates](../leader.md#elections-under-load) were removed without being reproduced.
A third way for load to cause an election has since been found and fixed (wait-unadmitted), but nothing suggests that the run used `?wait`. A leader that gets no CPU for 300 ms is replaced by design,
and that leader's machine was full. The election cost time, and no answer was wrong.

**A further attempt to repeat it.** 24 nodes ran on six cores, which other work also used, for two minutes under more load than they could serve. There was no election, and the longest gap in accepts was 100 ms.

**What is left to try.** No fix, short of seeing it again on such machines. To its followers, a leader that gets no CPU for 300 ms is the same as one that has been paused for good, and that one must be replaced within 0.7 s.

**Tried again on separate machines.** Over 40 minutes of load on 8 to 120 servers, some of it far past what they could serve, had [no such election](../many-servers.md).
One did follow a fault. 20 s after a member had lost power, a busy gateway took its vote, and the leader stepped down 0.28 s later. For that moment there were four voters, one of them dead, so every entry needed the newcomer, whose machine was full.
That is the likely cause. Accepts stopped for 160 ms.

**A fix that was taken back** (`7c31de6e`). The leader first removed the silent voter, and then gave the newcomer its vote. That ended the election, but brought [a longer outage](removal-strands-majority.md).

**Test.** `TestAGatewayThatStallsAsItStandsInForAMemberDeposesNoLeader` in `internal/node` shows that in simulated time, and is marked as expected to fail.
The four voters last for 50 ms there. If the newcomer stalls for a second just then, the leader steps down, though it and the other old member are sound. The same stall 5 s later causes no election.

The election with no fault has no test, since it has never been reproduced. Every row of `bench/overload`, and the soak, fail on an election.
Twelve nodes whose members shared two starved cores did hold one at twice their capacity, with [the ration](../ration.md) switched off. They held none in the runs with it.
