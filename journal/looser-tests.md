# The tests that were made looser before release 10

A review of release 9 listed the changes that had loosened a test or eased a workload. Each was looked up in the code, and most of the tests that remain were tried in their old form.
A test that is strict again passed 30 runs each with one CPU and with four.

| test | loosened in | today | why, or what it rests on |
|---|---|---|---|
| `TestContractBeforeAnUpgradeIsFinal` | `ba3792af` deleted it. | **Strict again**, since `c2776fd5`. | |
| `TestMarkDoesNotHideThatItsNodeIsNoWitness` | `5752f807`: the commit came two hops after a node's death. | **Strict again.** A further case commits in the same instant, on six and eight nodes. | Real nodes, which [accepted that commit](marks.md), were not measured again. |
| `TestNewMarksStandForTheNodesOfOldFetches`, once `TestCanvassStandsForTheNodesOfOldFetches` | `fee9f979`: two questions in place of none, on eight nodes in place of six. | **Strict again.** The accepted commit asks nobody, on six and eight nodes. | The rejected one keeps its bound of two. It had none at first. |
| `TestFullLogRefusesCommitsAndLosesNothing` | `4921c91d`: it trusts the node's figure for the size, and takes any refusal. | **Strict again**, in its twin `TestLogThatCannotBeCutRefusesCommitsBecauseItIsFull`. | The twin drops heartbeats, so no checkpoint cuts the log. It bounds the accepted bytes from both sides, and requires `unavailable` while the leader says `log_full`. |
| `TestFloodIsRefusedAtOnceAndTheNodeStaysBusy` | `82d222c1` doubled the cost of its requests, and renamed it. | Looser. In the old form a refusal takes 3.3 s, against 100 ms. | By design, [new work waits](admitting-attempts.md). Only costly requests are refused at once. `TestFloodOfUsualRequestsIsAnsweredInTimeAndTheNodeStaysBusy` holds the old load to 3.8 s. |
| `TestAnOutageIsLeftBehind` | It is a model with a fake clock, and closed a bug of real processes. | Looser than that bug's script, which was not run for this table. | [Its last recorded run with an outage failed](bugs/overload-outlasts-burst.md). The known issues have that as a shortfall. |
| The tests of rclone's moves and of `revert` | `2ea209d3` and `49861abf` deleted them with their guards. | Gone. | By design, nothing guesses which deletes are meant. `TestWhatAToolMovesOntoItselfIsInTheTrash`, `TestWhatRclonesUpdateSkipsIsInTheTrash` and `TestARevertOfASessionTakesFromTheTrashWhatTheHistoryLacks` require that the text is kept. |
| `TestS3`, "bodies" | `1076ca3f` sent the largest body to another shard. | Looser. `a2e462c6` gave back only the overwrite. | The old form races its client's close. A stream that is cut off as too large [must cast a doubt](bugs/rest-of-stream-passes.md). `TestAStreamThatWasTooLargeCastsNoDoubtOnTheNext` has the case with no race. |
| `TestReadsOfWhatTheWindowHasForgottenTakeOneRound` | `58e8503d`: sessions of ten reads. `a2e462c6` restored three other tests. | Looser. In one long session, 50 reads take 60 rounds. | By design, a long session has its node [follow all writes](packs.md). |
| The fleet's start | 600 s in place of 300, in [one run](twelve-servers.md). | **300 s** in `workloads/fleet.toml`, which [has passed](fleet-hour.md). | |
| The small fleet of `bench/compare` | `f921be35`: a warm-up of 120 s in place of 90. | Looser, and not tried. | It needs idle cores. [fleet-collapses](bugs/fleet-collapses.md) is open. |
| The simulation's merging agents | `5340c8d2`: they send nothing after a failed fetch. | Eased, and not tried. | Version 10 [refuses most such PUTs](bugs/unmoved-put-erases-entries.md). Release 9's rules do not, nor is a list of all new words refused. |
| The simulation's operator | `7830b84d`: it vouches for no host that has a twin. | Eased. | [vouch-or-founder-beside-another-host](bugs/vouch-or-founder-beside-another-host.md) is open, and has a marked test. |
| The simulation's limit on wake-ups | `af4b15cf`: the ticks of killed processes do not count. | As it was changed. | [The old count was wrong](bugs/dead-tickers-count-as-wake-ups.md). |
