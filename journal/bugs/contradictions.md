# contradictions

Status: narrowed, still open. The pages agree. X8, X10 and X11 are places where the code falls short of the stronger statement.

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
| X10 | A majority serves, and a fault never costs a right answer; a pair may wait for a third, and two copies could elect two leaders. | The second leader was a bug (kb2-two-running-copies). **The waits are open** as KB21, and old copies on most disks as KB4. After a power cut every member that has a vote must return, which may be a pair. | The page on faults names these at its start. |
| X11 | Observed agents are no worse off; they can get 503 on a busy shard. | The code falls short. **It is open** as KB17. | The rollout page names it. |
| X12 | Turns affect only speed; they cause `not_your_turn`. | That rejection is part of the contract. Turns never let a commit through. | The page and the package's comment are corrected. |
| X13 | Only the 409s are outcomes of a key; so is an accept. | The sentence meant the errors. | It is corrected. |
| X14 | All operators' routes need an admin token; a launcher may run `why`. | That one route is open to launchers on purpose. | The page on commands is corrected. |
| X15 | The list has the tokens in force; an expired one is listed for a day. | The second. | The help and the OpenAPI document are corrected. |
| X16 | The OpenAPI document knew three other ways to name a session, and two codes that the API's page did not. | Each lacked what the other had. | Both are completed. |
| X17 | Tombstones grow by 45 to 65 GB a day; a soak measured 170. | That growth was a bug, KB18. The soak since has measured 24 GB a day, and both pages have that figure. | Nothing more. |
| X18 | All content is on a majority of its shard's replicas before the answer; small writes are only in the log. | The second. The log is on a majority of disks too, and is never cut before a majority of each partition's replicas has stored it. | The reason for promise 1 is corrected. |
| X19 | `check --strict` covers rule 12; its help did not say so. | It does. | The help is corrected. |

**Cost.** None: only words changed here.

**Tests.** Those of the bugs that are named. `go test ./packaging/docs` checks the links.
