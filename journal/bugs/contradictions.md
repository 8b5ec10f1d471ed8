# contradictions

Status: narrowed, still open. The pages agree. The code falls short of the stronger statement in X8, X10, XA13, XA14, XA19, XA20, XA21, XO5, XO12 and XO13. X11, XA22, XO2 and XO4 are fixed, except for the cases that their rows name.

**Found by** a model that listed every promise of the requirements and the documents, and compared them.

**Cause.** A fact was stated in several places, and a later change or a summary left one of them behind. Each was checked against the code by reading. A page was changed only where it was the page that was wrong.

| | the two statements | what is true | what was done |
|---|---|---|---|
| X1 | A commit is saved only once it is acknowledged; after a 503 or a lost connection it may be applied. | Both. Only an acknowledgement lets a client rely on it. No server can withhold a commit until its answer has arrived, since a connection that breaks just before that looks like one that breaks just after. | The guarantees say so under the promises. |
| X2, X3 | Rules 11 and 6 are absolute; the guarantees allowed windows. | These were bugs of arrival and delivery, and have their own files here. | |
| X4 | The limit on reads is 10,000 or more; `--max-reads` has no floor. | The default is 10,000, and only an operator can lower it. A floor would stop a node of an earlier release that has a lower flag from starting. | The manual and the help say that agents may rely on 10,000. |
| X5 | Keys go only with a pruned session; their tombstones stay for ever. | The second is the stronger, and is what the code does. An old key is refused either way. | Nothing. |
| X6 | A rejection names every stale shard, an absent shard has version 0, and the Basic user names the session; three pages have exceptions. | Each exception serves a stronger promise, and needs an operator's act: a token must not learn names that it may not read, versions must not go backward across a restore, and a shared login must not make one session of a fleet. | The glossary now has the second. The others were in place. |
| X7 | Every answer comes within 4 s; `?wait` takes up to 300 s, and the proxies wait for 10 s or 2 minutes. | A client asks for the longer wait, and a plain `?wait` ends within 4 s. The proxies' times are how long they wait for a node that has frozen, or for an operator's route. The code did break the promise: see wait-unadmitted and slow-headers-503. | Those are fixed. The table of limits names the exceptions. |
| X8 | With a server down the p99s are 100 and 250 ms; the sizing page shows misses. The gap of 0.7 s was promised nowhere. | The gap holds, by `TestLosingTheLeaderDelaysByAtMost700ms`. The p99s were met on twelve servers. On 99 busy ones reads took 107 to 131 ms, and 278 ms when the leader was lost, with commits at 763. | The page on faults states both. **The miss is open.** On [120 with groups](../many-servers.md), reads took 92 and 101 ms after the loss of a gateway and a relay, and 678 to 1,355 after the leader's. [Eight and eleven](../few-servers.md) missed by seconds at the peak. It needs those machines, so it has no test. |
| X9 | Sessions are pruned only past the budget; also past `--max-reads`. | Both prune. | The guarantees are corrected. |
| X10 | A majority serves, and a fault never costs a right answer; a pair may wait for a third, and two copies could elect two leaders. | The second leader was a bug (kb2-two-running-copies). **The waits are open** as [KB21](KB21.md). Old copies of files on most disks are now noticed, but snapshots of volumes are not; see [KB4](KB4.md). After a power cut every member that has a vote must return, which may be a pair. | The page on faults names these at its start. |
| X11 | Observed agents are no worse off; they can get 503 on a busy shard. | That was [a bug](observed-hot-shard-gets-503.md). Most observed writes of one shard now share a round. **One that needs a round of its own can still get 503**, as when it has over 64 KiB or a condition, or is a whole write under a quota. | It is fixed for the rest. The rollout page and the known issues name what is left. |
| X12 | Turns affect only speed; they cause `not_your_turn`. | That rejection is part of the contract. Turns never let a commit through. | The page and the package's comment are corrected. |
| X13 | Only the 409s are outcomes of a key; so is an accept. | The sentence meant the errors. | It is corrected. |
| X14 | All operators' routes need an admin token; a launcher may run `why`. | That one route is open to launchers on purpose. | The page on commands is corrected. |
| X15 | The list has the tokens in force; an expired one is listed for a day. | The second. | The help and the OpenAPI document are corrected. |
| X16 | The OpenAPI document knew three other ways to name a session, and two codes that the API's page did not. | Each lacked what the other had. | Both are completed. |
| X17 | Tombstones grow by 45 to 65 GB a day; a soak measured 170. | That growth was a bug, KB18. A later soak measured 24 GB a day. With [today's store](../tombstones.md) the sizing page gives 7.5 GB on each of three nodes, and no other page has a figure. | Nothing more. |
| X18 | All content is on a majority of its shard's replicas before the answer; small writes are only in the log. | The second. The log is on a majority of disks too, and is never cut before a majority of each partition's replicas has stored it. | The reason for promise 1 is corrected. |
| X19 | `check --strict` covers rule 12; its help did not say so. | It does. | The help is corrected. |

**Cost.** None: only words changed here.

**Tests.** Those of the bugs that are named. `go test ./packaging/docs` checks the links.

X8 has no marked test. Its misses were measured on busy machines, and in simulated time work costs nothing, so no load makes a node busy.
A test there could miss the p99s only by counting the election's gap, which is allowed, or by delays that were chosen to make it miss.
On real processes that share a machine, it would measure whatever else runs there.

## The comparison at d6ae0848

**Found by** a second listing of the promises, by models that had not written the code. Each verdict comes from reading the code, and nothing was run for it.
A model has since read the rows again beside the code, the pages and the bugs' files of version 8, and they describe that version.
Where the code falls short, the promise stays, and the shortfall is in [the known issues](../../docs/known-issues.md). Paths are beneath `internal/`.

### For agents

| | the two statements | what is true | what was done |
|---|---|---|---|
| XA13 | Rule 11 is absolute, and no promise depends on a clock; the guarantees list three windows, and one comes from a clock. | **The code falls short of rule 11**, by the bounds in `base/timing/arrival.go`: 20, 100 and 50 ms. Clocks need not agree, but a node measures the leader's against its own. | The rule stays. All three windows are in [kb8](kb8-first-byte-window.md). The roll call has narrowed the first and the third, and the second is open. The guarantees say what clocks are used for. |
| XA14 | Every answer comes in 4 s; some took 4.5 s. A node waits 3 s for a close; a commit waits 250 ms. | **Late answers are a shortfall.** One cause was [a bug](deadline-starts-at-parse.md). An answer is still late if its node stalls or has no core, or if its request was pipelined. The others are two timers: a connection behind a balancer waits for its proof (`closedFirstBehindBalancer`), and a commit waits to hear of it (`SettleWait`). A later close does not help that commit. | That bug is fixed, and the rest is a known issue. |
| XA15 | A fetch counts once it is delivered; once it is recorded. | It counts against its session once it is recorded, and helps once it is delivered. | The README is corrected. |
| XA16 | A range from byte 0 is a fetch; it is a HEAD if it omits a byte. | Both. The plain API sends the whole shard whatever the range (`isGlance`). S3 sends only the range (`sendObject`). | Rule 1 has both. |
| XA17 | A 409 is a decision, and an error replaces nothing; two 409s are none, and a search's 413 replaces. | The narrower statements. The first is stricter than rule 4 (`core/judge/accept.go`). The 413 is recorded as that search's answer (`answerRefused`), or a session whose folder had grown could never commit again. | Rule 4 names both. |
| XA18 | A blind retry is rejected for ever; a part or a search that changes back passes. | Such a read counts for ever too, but promise 2 judges it by its answer (`gateway/parts.go`). A version never comes back, so the read of a whole shard stays stale. | Rule 3 says so. |
| XA19 | A reset ends all reads; a commit can get `stale_read` for earlier ones. | **The code falls short** when the reset's or the commit's arrival is in doubt. It only rejects. | The rule stays. It is open as [reset-in-any-slow-moment](reset-in-any-slow-moment.md), which has been narrowed, and [seed-70916](seed-70916.md). A commit that waits through a restart of all is a known issue too. |
| XA20 | Keys go with a pruned session; outcomes go after an hour. A `detail` is one sentence; the API's page gives no length. | An outcome goes and its key's tombstone stays, as in X5. The page says less about `detail`, and nothing different. **Some details have more than one sentence.** | It is a known issue. |
| XA21 | Blind writers never see their races; they get 429 in a firm turn. A notice cancels many reads; the first call uses it up. | The 429 is for a writer of the whole shard, and no race among blind ones (`gateway/turns/firm.go`). A notice stops one later call, but **undoes every earlier read with its ID** (`State.Cancel`). | Both pages have both halves. The second is [one-notice-cancels-many](one-notice-cancels-many.md), a limit of the idea that only rejects. |
| XA22 | In observe mode nothing is rejected; blind 409s, `no_session` and `http_proxy` occur. | Observe mode sets aside only the verdicts on reads (`core/judge/observed.go`). The 503s of a busy shard are X11. | The rollout page is corrected. The 503s are [fixed](observed-hot-shard-gets-503.md), except as X11 says. |
| XA23 | Errors are problem documents, and a busy node gives 429; by S3 it gives 503. The layout gains 59 times; it gains forty. | S3 has its own forms (`server/s3api/errors.go`). The runs gave 141 to 143 tasks a minute against 2.2 to 2.6, which is about sixty times. | The pages on the API and on layout are corrected. |

### For operators

| | the two statements | what is true | what was done |
|---|---|---|---|
| XO1 | From version 7 on a build speaks the version before its own; 7 cannot work with 6. | Version 8 is the first that speaks two (`core/cluster/version.go`). | The page on upgrading is corrected. |
| XO2 | The StatefulSet waits for `/readyz`; it waits for `/servez`. | The second. After a start that waits for the node to catch up. From then on it passed a node that was behind or nearly full, which was [a bug](rollout-passes-unwell-pod.md). Now one such node fails it, and that holds up a rollout (`exchange.serving`). **None does if all are behind at once.** | It is fixed, and the monitoring page defines `/servez` with its exceptions. |
| XO3 | `/routez` is 200 if a node can serve; some that serve give 503. | `exchange.routable` first asks whether the node is spared, which is no reason on the list. | The monitoring page says so. |
| XO4 | `/readyz` means that the next node may go down; a pair stops if either does. | **The code fell short.** No check said whether the cluster could spare a node. | `/stopz` does; see [ready-with-no-node-to-spare](ready-with-no-node-to-spare.md). |
| XO5 | Any majority serves; one with a member that was left out does not. | It takes a majority of the voters, and a pair has two. **That is short of the promise.** | It is open as [KB21](KB21.md) and [pair-needs-absent-member](pair-needs-absent-member.md). The promise stays, and the page on faults names the pair beside it. |
| XO6 | A lost leader costs 0.7 s; its stalled disk takes 3 s, and its cut links 4 s. | Neither leader is lost. With a stalled disk the other members commit, and it hands over within 250 ms of ordering nothing (`consensus/stall.go`). With cut links it goes on for the nodes that it reaches (`consensus/reach.go`). | Nothing. |
| XO7 | A token is needed only off loopback; `init` and `join` require one there too. | The second: they write `tokens = "required"`. | The pages on commands, backups and faults are corrected. |
| XO8 | A node always keeps 512 MiB of old versions; the budget may be smaller. | It keeps the smaller of the two (`node/config.go`). | The page on history is corrected. |
| XO9 | Old versions take half of the free disk; they take what they leave free, less 4 GiB. | Both. The second comes to half of what was free without them, less 2 GiB (`replica/reach.go`). | Nothing. |
| XO10 | Resumed tokens are in force; nothing that checks their signatures is in a backup. | They work except as an S3 secret by itself (`server/access/signers.go`), as the page on S3 says. | The restore's steps say so too. |
| XO11 | All other requests need the table of tokens; `give-up-bundles` runs without it. | It did need the table. That was [a bug](give-up-needs-lost-token-table.md). | It is fixed, and the page on access lists the command. |
| XO12 | No running node needs `cluster.secret`; every pod has it. No token is stored; each node has `admin.token`. | **Pods do keep the secret.** The second sentence was about issued tokens. | Both pages are corrected. The first is open as [pods-hold-the-secret](pods-hold-the-secret.md), which has an attempt that failed. |
| XO13 | A cluster does not slow as it ages, and a rebuild ends under load; age costs CPU, moves may wait, and no soak with a wipe has passed. | The measurements stand, so **age still costs some CPU**. **A move to a slow node can wait** while the log is over its budget. This row rests on the pages' figures, and not on the code. | Both are known issues. [The soak's entry](../soak.md) has its runs. |

**Tests.** Each open bug that a row links to has a marked test. None marks the late answers of XA14, the commit of XA19, XA20, XO13, or what is left of X11 and XO2.
