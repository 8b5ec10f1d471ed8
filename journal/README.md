# The journal

Each file is one design decision: the problem, the options with their figures, what failed, and why one was chosen.
An entry describes the code as it was then, in the words and paths of that time. [The architecture](../docs/architecture.md) describes it as it is.
A test that it names may since have gone with its subject. A few hashes in older entries name builds that are not in this history, so they serve only to tell runs apart.
[bugs/](bugs) has one file for each bug, fixed or open: who found it, its cause, the fix and what that cost, or what was tried.
Start with [one-log](one-log.md), [validation](validation.md) and [old-disks](old-disks.md).

| subject | entry | question |
|---|---|---|
| The order | [one-log](one-log.md), [read-logs](read-logs.md) | Why do read records go through the same Raft log as commits? |
| | [validation](validation.md) | Who checks a commit? |
| | [the hot record](hot-record.md) | How does a commit need no replica and no goroutine, on clusters of every size? |
| | [packs](packs.md) | How does a commit with thousands of reads cost what one with eight does? |
| | [forks](forks.md) | What does a long session cost to begin, to keep and to move? |
| | [full caches](full-caches.md) | What does a cache of sessions cost when they do not all fit? |
| | [views](views.md) | How does a commit take one round, without asking a replica? |
| | [leader](leader.md) | How little can the leader do? |
| | [claims](claims.md) | How does it order operations without reading their events, and pass on what it knows? |
| | [holders](holders.md) | What does a node that stores bundles keep, and when is it whole? |
| | [merged-feed](merged-feed.md) | How does a replica see one log, when its bundles are on several groups? |
| | [members](members.md) | How many attempts can three members order, if they get only claims? |
| The read rules | [fetches](fetches.md) | When does a fetch let its session write? |
| | [answers](answers.md) | What does each answer tell an agent, and which read records that? |
| | [delivery](delivery.md) | How does a node know that an agent took its answer? |
| | [arrival](arrival.md) | Which reads judge a slow, pipelined or parallel commit? |
| | [dating](dating.md) | Where does a request stand in the order, if its node looks at it late? It replaces part of the two above. |
| | [second-records](second-records.md) | When must a slow answer's read be recorded again? |
| | [undoing](undoing.md) | What does a dropped or cancelled fetch undo, and which node knows of it? |
| | [roll call](roll-call.md) | How does a commit learn of a first copy or a cancellation at another node? |
| | [proof by request](proof-by-request.md) | When can a connection stay open, though its answer needs proof? |
| | [marks](marks.md) | Which nodes can a commit leave out of its roll call? |
| | [canvass](canvass.md) | How does a commit get every node's word from after its arrival, without asking each? |
| | [many nodes ask](many-nodes-ask.md) | Why did 120 servers drown in calls to all, and what does a commit do there when marks are late? |
| | [register](register.md) | How does a commit cost the same among 3 nodes and 120, however late they run? |
| | [final fetches](final-fetches.md) | When need the node of a fetch no longer be asked, and how do marks hold among 100 busy nodes? |
| | [forgetting](forgetting.md) | What happens when a node has lost a first copy or a broken upload, in a flood or at a restart? |
| | [endings](endings.md) | Where does a read end, and what is left of it for a retry whose first copy is lost? |
| | [first copies](first-copies.md) | How does a node know that a commit is a retry, and when it first came? |
| | [pruning](pruning.md) | How is a session forgotten safely? |
| | [shared-names](shared-names.md) | What can be done for agents that share a name? |
| | [sub-agents](sub-agents.md) | How do sub-agents that share their tools lose no update? |
| | [handoffs](handoffs.md) | How is what one agent tells another checked, and what survives a compaction? |
| | [receipts](receipts.md) | How can a rejection spare the fetch, and still stop a blind retry? |
| | [hot-shards](hot-shards.md) | How do many writers of one shard all get through? |
| | [patience](patience.md) | How do slow writers get turns, and how long may they be held? |
| | [turns-by-shard](turns-by-shard.md) | How does the keeper carry a thousand hot shards? |
| | [blind-operations](blind-operations.md) | How can an append, an add or a take need no read, and stay safe? |
| | [convoys](convoys.md) | How does one shard take thousands of those a second? |
| | [parts](parts.md) | How can a read go stale only when what it showed has changed? |
| | [merges](merges.md) | How can agents that only GET and PUT share a board, a log and a budget? |
| | [three texts](three-texts.md) | What keeps apart the text that is shown, the one that is sent and the one that is stored? |
| | [tested advice](tested-advice.md) | When is a declaration advised, and what is its gain? |
| | [audited-merges](audited-merges.md) | How is a merge known to have stored the change, and to have lost no other? |
| | [declared-turns](declared-turns.md) | How does a writer get through whose merges are always refused? |
| | [search](search.md) | How can a grep be one read, which only a changed answer makes stale? |
| Faults | [restarts](restarts.md), [old-disks](old-disks.md) | When may a restarted node vote? The second replaces part of the first. |
| | [no-witness](no-witness.md) | Should a service outside the cluster keep the members' notes? |
| | [vote-requests](vote-requests.md) | When may a candidate ask for votes? |
| | [version 9](version-9.md), [version 10](version-10.md) | How does a build stop speaking the oldest version, and still serve beside the last release? |
| | [the fixes of release 10](fixes-of-release-10.md) | What did they cost together, and how many did independent tests break? |
| | [exact-excuses](exact-excuses.md) | When may the independent check pass a stale accept, and what were its needless rejections? |
| | [clean-stops](clean-stops.md) | What can a pod that was evicted prove about its volume? |
| | [containers](containers.md) | How do pods enrol, found a cluster, return, and find each other behind stale names? |
| | [quotas](quotas.md) | How is one team kept from filling the disks, at no cost to the leader? |
| | [tracing](tracing.md) | How is one slow request explained, at little cost to the others? |
| | [rotation](rotation.md) | How is the cluster's secret replaced while it serves? |
| | [upgrades](upgrades.md) | How do two versions work together, and until when can a node go back? |
| | [hosts](hosts.md) | Which of two processes with one number votes, and answers for the node? |
| | [short-partitions](short-partitions.md) | How are the other partitions served while one keeps the log from being cut? |
| | [founding-together](founding-together.md) | How is a cluster founded so that no single node's loss can wedge it? It replaces part of the next. |
| | [founding](founding.md) | How is a cluster founded once, and never again by a copy of a disk? |
| | [losses](losses.md) | What keeps the promises when a vouch goes on with a log that may be short? |
| | [lost-bundles](lost-bundles.md) | How does a cluster go on when every holder has lost a bundle? |
| | [elections](elections.md) | How is a lost leader replaced within 0.7 s? |
| | [cold-leader](cold-leader.md) | Why was a busy leader found slow, and what does a new one cost a large fleet? |
| | [slow-nodes](slow-nodes.md) | How is a node that stutters or loses packets told from a cluster that is busy, and when does the lead move? |
| | [admission](admission.md) | What does a busy node refuse? |
| | [admitting-attempts](admitting-attempts.md) | How does a cluster come back from overload? |
| | [coming-back](coming-back.md) | What kept a fleet of long sessions collapsed, where no gateway's cores were full? |
| Storage | [log-storage](log-storage.md) | Where is the Raft log kept? |
| | [tombstones](tombstones.md) | How are 41 billion used keys and pruned names kept, and found in a page or two? |
| | [epochs](epochs.md) | How can that store be bounded, when agents may come back at any time? |
| | [long-rejections](long-rejections.md) | Where is a rejection that names thousands of shards kept? |
| | [bodies](bodies.md) | Where does content live, and in what form? |
| | [full-disks](full-disks.md) | What does a node do when its disk is full? |
| | [ration](ration.md) | Does admission's ration pay for itself? |
| | [disk](disk.md) | What does an accept cost in syncs and bytes, and should bodies go through the log? |
| | [applying](applying.md) | What does applying the log cost, and should heads be one flat table? |
| | [catching-up](catching-up.md) | Why did replicas fall behind on separate servers, with half their cores idle? |
| | [arena](arena.md) | How is a shard read with no lock of a replica, no system call and no copy? |
| | [large-shards](large-shards.md) | What does a small write or question cost on a shard of megabytes? |
| | [rebuilds](rebuilds.md), [many-shards](many-shards.md) | What makes a rebuild end, and how do ten million shards fit the memory? |
| | [write-once](write-once.md) | How are sessions, outcomes and deltas written only once? |
| | [placement](placement.md) | Which nodes hold a partition? |
| | [groups](groups.md) | How does a submission get through a relay, and when does a gateway leave one? |
| | [groups-in-the-map](groups-in-the-map.md) | Which nodes form groups, and which relay does a gateway use? |
| | [continuous-backup](continuous-backup.md) | How does a backup stay a second behind, and give back any moment? |
| | [history-by-time](history-by-time.md) | How long are old versions kept, without filling a disk? |
| | [horizon](horizon.md) | When may a replica do without an old version, and a node erase its copy? |
| | [record](record.md) | Where is every commit kept, with what it rested on, and what does that cost? |
| | [feed](feed.md) | How does a page of changes count as a read, and how is a session undone? |
| | [moves](moves.md) | How does an undo know that text has moved? |
| | [trash](trash.md) | How is nothing lost to a tool's delete or an undo, with no guess at what was meant? It replaces most of the one above. |
| | [purge](purge.md) | How is a leaked secret erased from every file of every node, at no cost to other requests? |
| | [redaction](redaction.md) | How does a purged text leave sessions, outcomes and the record, with no verdict changed? |
| | [late-operators](late-operators.md) | What becomes of an operator's change that comes late, or whose command has been stopped? |
| | [overtaken-commands](overtaken-commands.md) | How does a slow command know that another has come after it? |
| | [operators-under-faults](operators-under-faults.md) | What did an independent test of upgrades, commands and backups find? |
| | [sync](sync.md) | How do people go on working in an editor and in git, beside agents? |
| | [sync-origins](sync-origins.md) | How does sync know that a change is a person's own, and has not come before? |
| | [backup-health](backup-health.md) | Who may say that a backup can be restored? |
| | [backup](backup.md), [formats](formats.md) | What survives a restore, and which directories open? |
| Serving | [http](http.md), [batches](batches.md) | Why is the HTTP loop our own, and why does it serve in batches? |
| | [one-path](one-path.md) | How does every request take one path, and wait for one timer? |
| | [fronts](fronts.md) | How do four protocols share one path that knows none of them? |
| | [ticks](ticks.md) | Where do a read's milliseconds go? |
| | [connections](connections.md) | What does a new connection cost, and what makes it cheaper? |
| | [system-calls](system-calls.md) | Which of a request's system calls can go, and why does no proof need them? |
| | [one-loop](one-loop.md) | In which order does a batch do its work, and how does a request wait? Why is there no single loop? |
| | [loops](loops.md) | Would a few loops that own the connections be cheaper? What does a repeated GET skip? |
| | [tls-records](tls-records.md) | Why does `crypto/tls` frame the records, when our own framing was faster? |
| | [full-scale](full-scale.md) | What did the marks, the states and the flat rounds gain together on twelve cores? |
| | [shared-poller](shared-poller.md) | Why did reads wait while cores were idle? |
| | [repeated-posts](repeated-posts.md) | What do MCP, TLS and the other routes add to a read or a commit? |
| | [where the time goes](where-the-time-goes.md) | What do requests and machines spend their time on at full size, and how far is that from the limit? |
| | [waits](waits.md) | Where does a round wait, and why does Raft have no threads of its own? |
| | [rounds](rounds.md) | Why is a commit not judged when the log is applied, and what does a round cost? |
| | [round](round.md) | What limits the rate, which goroutine runs Raft, and what makes twelve nodes cheaper? |
| | [watchers](watchers.md) | How is a launcher that waits told of a write, and what do a million idle sessions cost? |
| | [mcp](mcp.md) | Why is the MCP handler our own, and how is a call cancelled? |
| | [mcp-cost](mcp-cost.md) | Which JSON library reads and writes agents' text, and what does MCP add to an accept? |
| | [tool-runs](tool-runs.md) | When may a request that a command-line tool sends by itself replace a stale read? |
| | [s3](s3.md), [s3-tokens](s3-tokens.md) | What do S3's requests count as, and how is a signature checked with no secret in a backup? |
| | [trusts](trusts.md) | How are another issuer's JWTs accepted, with nothing stored for each? |
| | [checkpoints](checkpoints.md) | How does an agent resume from a checkpoint without two memories in one session? |
| | [patches](patches.md) | Why is JSON Patch our own, how is a shard copied, and what does it cost to keep one valid? |
| | [meaning](meaning.md) | Which headers and bodies ask for something other than a write? |
| | [interfaces](interfaces.md) | What do TLS, MCP, listings, diffs and other shapes of load cost? |
| | [no-http-proxy](no-http-proxy.md) | What may stand between an agent and a node? |
| | [proxies](proxies.md), [named-proxies](named-proxies.md), [plus-in-a-query](plus-in-a-query.md) | What do proxies and clients really send? |
| Operating | [cluster-settings](cluster-settings.md), [observe-mode](observe-mode.md) | Where do settings live, and how does a fleet try them? |
| | [zones](zones.md) | What crosses between three zones, and what does the loss of one cost? |
| | [maintenance](maintenance.md) | How long is a stopped node waited for, and what is a drain? |
| | [session-list](session-list.md) | Where does a list of sessions get their names, if replicas have only hashes? |
| | [monitoring](monitoring.md) | How are requests counted, and stuck sessions noticed? |
| | [waste](waste.md) | Where are wasted attempts counted, and what is the advice drawn from? |
| Speed | [speed](speed.md), [replicas](replicas.md), [memory](memory.md), [cores](cores.md) | Where does one node's CPU go? |
| | [asking](asking.md) | What does a commit cost that has to ask other nodes? |
| | [cpu-limit](cpu-limit.md) | What stands between an accept and the least CPU that it could take? |
| | [flat](flat.md) | How does a commit allocate nothing, and what do sessions without pointers gain? |
| | [transport](transport.md), [packets](packets.md), [misses](misses.md), [messages](messages.md) | What do nodes send each other? |
| | [mirror](mirror.md) | Why do twelve nodes cost more than three, and should a gateway take every write? |
| | [routes](routes.md) | What do listings, S3, searches, large shards and backups cost, and which gap was worst? |
| | [measurements](measurements.md), [scale](scale.md) | What did each run show, on one machine and on many? |
| | [few-servers](few-servers.md), [many-servers](many-servers.md) | How few separate servers carry the peak, and does the rate grow with their number? |
| | [fleet-target](fleet-target.md) | What does a real fleet look like, and what did it cost on one machine? |
| | [twelve-servers](twelve-servers.md) | Do twelve servers keep a large fleet's waits for an hour? |
| | [fleet-hour](fleet-hour.md) | Do they now carry that fleet for an hour, through a wipe and a power cut? |
| | [a-million-sessions](a-million-sessions.md) | What do 120 servers carry for a million sessions, and what ends it? |
| | [sixty-servers](sixty-servers.md) | What does the roll call cost on sixty servers? |
| The code | [layout](layout.md) | Where are the packages cut, and where do timeouts live? |
| | [spare-code](spare-code.md) | How much of the code could go with no loss to users? |
| | [compose](compose.md) | How were content, takes and convoys taken out of the commit, and can one queue order all writers? |
| | [one-judge](one-judge.md) | How is deciding a commit kept apart from waiting for it? |
| | [manual](manual.md), [earlier-figures](earlier-figures.md) | How does a manual get short without losing a promise, and which figures did it once hold? |
| Testing | [swarm](swarm.md), [closed-loop](closed-loop.md) | How is load made? |
| | [team](team.md) | How much work does a planning team get done, and what does each operation gain it? |
| | [checker](checker.md) | How is a history checked without a search? |
| | [race-detector](race-detector.md) | Why do most tests run with one CPU under the race detector? |
| | [ci-on-eight-cores](ci-on-eight-cores.md) | Where does the CPU of the checks go, and what could be cut? |
| | [earlier-forms](earlier-forms.md) | Do the loosened tests pass in their earlier forms, and how often are the checker's excuses needed? |
| | [checks-that-fail](checks-that-fail.md) | How does a test of an open bug stop depending on chance, and how are the checker's excuses counted? |
| | [strictness](strictness.md) | Are the tests that were changed with the fixes as strict as they were? |
| | [looser-tests](looser-tests.md) | Which tests that were loosened before release 10 are strict again, and what do the others rest on? |
| | [contradictions](contradictions.md) | Where did the documents contradict each other, and which was right? |
| | [simulation](simulation.md), [seeds-of-release-10](seeds-of-release-10.md), [seed-4300185](seed-4300185.md), [check-of-release-10](check-of-release-10.md), [simulated-connections](simulated-connections.md), [races](races.md), [register-on-processes](register-on-processes.md), [register-fixes-retested](register-fixes-retested.md), [clients-at-the-limits](clients-at-the-limits.md), [proxies-tokens-and-stopz](proxies-tokens-and-stopz.md), [full-disks-retested](full-disks-retested.md), [bounds-retested](bounds-retested.md), [leaders-and-changed-tests](leaders-and-changed-tests.md), [faults](faults.md), [promises](promises.md), [soak](soak.md) | What did simulated faults, real ones and long runs find? |

## Words that have changed

"Mark" and "tally" have since been given [new meanings](marks.md).

| in older entries | today | in older entries | today |
|---|---|---|---|
| life | incarnation | seat | member ID |
| office | leader state | steward | membership controller |
| pulse, echo | heartbeat, its reply | roll | voter set |
| mark | disk generation | tally | the log's high-water mark |
| ledger, notebook | sent set, its file | ticket | request ID |
| ration | catch-up budget | patience | timeout |
| fingerprint | tombstone | grudge | penalty |
| keep, tidy, recall | checkpoint, collect, warm | glance | HEAD |
