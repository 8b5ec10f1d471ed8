package main

// plants names the bugs that the simulation has to find, and says how many markers in the
// product's source make up each; see markers.go.
var plants = map[string]int{
	// The read rules.
	"skipped-read-record":     1, // one read in sixteen is not recorded
	"early-retirement":        1, // a fetch replaces reads that no commit has been judged by
	"retirement-by-position":  1, // a commit retires reads that were recorded while it was in flight
	"broken-fetch-replaces":   1, // a fetch that failed replaces older reads
	"ignored-withdrawal":      1, // a fetch that failed still lets its session write
	"unannounced-fetch":       1, // a record alone lets its session write
	"silent-prune":            1, // a session loses its reads and may still commit
	"ignored-fingerprint":     1, // a pruned session passes for new
	"stale-listing":           1, // a page of names is served again after its folder has changed
	"deleted-name-listed":     1, // a name stays in memory after its shard has gone
	"ended-reads-overlooked":  1, // a view leaves out the reads that have ended since its position
	"replay-names-no-version": 1, // a replayed refusal guesses the versions that it told of
	"lost-part":               1, // a checkpoint drops the latest events of a large session

	// Slow and parallel commits, and fetches that the agent did not see.
	"arrival-at-last-byte":               1, // a slow upload is judged by the reads at its end
	"late-fetch-permits":                 1, // a fetch counts as answered at its record, however long its answer waits
	"arrival-when-looked-at":             1, // a commit that has waited is judged by the reads at the end of its wait
	"partial-view-hides-stale":           1, // a commit whose span is partly forgotten is not told its stale reads
	"arrival-too-early":                  1, // a commit is judged by reads that had ended two seconds before it was sent
	"late-answer-stays-ended":            1, // a read that was retired while its answer waited does not count again
	"reset-ends-later-reads":             1, // a reset ends the reads that were made while it was on its way
	"parallel-rejects":                   1, // a session's parallel commits reject each other
	"parallel-overwrites":                1, // a commit may replace what a parallel one wrote
	"parallel-hides-others":              1, // a parallel commit excuses the writes of other sessions before it
	"doubt-overlooks-own-write":          1, // a commit in doubt takes all its session's writes in the span for parallel ones
	"cancelled-fetch-replaces":           1, // what a cancelled fetch replaced does not count again
	"unproved-fetch-is-final":            1, // nor what an unproved one replaced, once the session has gone on from it
	"fetch-sheds-grounds":                1, // a GET needs no proof to end a stale read that a notice could bring back
	"merge-forgets-fetch":                1, // a merged record keeps its right to write when its fetch is dropped
	"echo-forgets-its-base":              1, // a commit does not wait for the node that served the base of its echo
	"late-answer-outlives-its-base":      1, // a 304 that is recorded again permits a write by itself
	"fetch-names-no-node":                1, // a commit has to find the node that served its fetch by asking
	"handoff-outruns-cancellation":       1, // a hand-off leaves out the reads that a notice could bring back
	"other-token-overtakes-notice":       1, // a commit finds only the unidentified notices of its own token
	"unacknowledged-answer-permits":      1, // an answer that the network is losing helps until it is taken back
	"marks-follow-pages":                 1, // a large session is read back with its grounds on other records
	"orphaned-notice-expires":            1, // nobody logs the notice of a node that has died, unless its session commits in time
	"new-answer-passes-for-acknowledged": 1, // a roll call does not look at its connection
	"tag-taken-on-trust":                 1, // a 304 goes to a session that was never sent that version
	"resumed-fetch-counts":               1, // a GET for the end of a shard counts as a fetch
	"first-range-counts":                 1, // an S3 GET of the start of a shard counts as a fetch
	"listed-object-unread":               1, // an S3 listing shows a size, and records no read of it
	"glance-permits":                     1, // a read that showed no content lets its session write

	// Marks and the register; see skips.go.
	"register-has-no-flags":           1, // the leader takes a node's mark, and not its flags
	"unchecked-flags":                 1, // the sequencer places a commit whatever it claims of the flags
	"report-follows-gap":              1, // a report counts though the one before it was lost
	"restart-keeps-era":               1, // a claim rests on the mark of a process whose flags have gone
	"report-does-not-look":            1, // a node says that it has read its sockets, and has not
	"report-hides-renewal":            1, // a node does not flag the answers that it has just written
	"report-misses-notice-in-hand":    1, // nor the cancellations that it is serving
	"silence-counts-as-answer":        1, // a claim counts members as asked that have not answered
	"unheard-members-have-no-upload":  1, // a node that is cut off takes silence for the absence of a broken upload
	"straggler-is-not-asked":          1, // a commit does without a node whose mark falls short
	"hearsay-waits-for-next-mark":     1, // a member tells the leader of another's copy only when it is next asked
	"only-members-hear":               1, // a copy is forgotten once its node is lost and the members restart
	"new-member-hears-nothing":        1, // a member that has restarted is not told what the others have heard
	"cut-off-node-tells-only-members": 1, // a node that the members do not answer tells nobody else
	"heard-copy-has-no-flag":          1, // a mark leaves out the copies that its node has been told of
	"mark-passes-unparsed-input":      1, // a mark goes by the clock, though input from before then lies unparsed
	"mark-hides-restart":              1, // a mark does not say from when its node is a witness
	"short-body-claims-nothing":       1, // a short PUT passes though another node has flagged an upload of its shard
	"orphan-stays-with-members":       1, // a lost node's first copy ends with the members' memories
	"mark-hides-other-copy":           1, // an accept ends forgiven reads though a node has flagged another of the session's commits
	"late-mark-passes":                1, // a mark stands for its node though it is behind the session's last change
	"broken-connection-keeps-mark":    1, // a mark stands for a node that has just been killed
	"marks-stand-for-notices":         1, // a commit that a notice could bear on asks only some nodes
	"marks-stand-for-take-backs":      1, // a commit does not ask the nodes that served its fetches
	"undoable-fetch-is-final":         1, // a mark passes a fetch that its node may yet take back
	"own-watch-is-not-asked":          1, // nor its own, though that is still watching an answer
	"new-view-keeps-shortlist":        1, // a commit whose session has changed asks no more nodes
	"cut-off-node-tells-nobody":       1, // a commit asks only a node that cannot answer, though others hear that one
	"holder-asks-only-its-own-node":   1, // a 304 or a diff does not ask the node that served the fetch
	"lone-absent-node-gets-no-time":   1, // a call to one absent node ends before that can answer

	// The HTTP server. Each of these was once a bug, and has a file of its name in journal/bugs.
	"pipelined-during-download":                2, // a node looks for a pipelined request before an answer waits, and not after
	"blank-line-hides-pipelining":              1, // it does not look behind a blank line
	"get-with-body-hides-pipelining":           2, // or behind a fetch's body
	"paused-node-stale-write":                  1, // a request is dated by when the process reads it
	"late-verdict-backdates-fetch":             1, // an answer's 50 ms count from its verdict, however late that was
	"retry-forgets-first-copy":                 1, // a commit whose upload broke off does not date its retry
	"stalled-answer-outlives-accept":           1, // an answer's last write may wait for its client
	"kb10-node-dies-answering":                 1, // a fetch permits a write before its answer has been written
	"kb9-lost-answer":                          1, // it ends a stale read with no proof of delivery
	"pipelined-answer-never-taken-back":        1, // a pipelined request passes for that proof
	"shutdown-hides-unread-answer":             1, // so does the end of a stream that a reset follows
	"warm-connection-hides-abandoned-download": 1, // and a reset itself
	"lost-last-answer-stands":                  1, // a lost answer is not taken back if it ended its connection

	// Upgrades.
	"new-build-relabels":          1, // a later build labels a directory with its own version at its start
	"absent-node-passes-for-able": 1, // an upgrade is finalized though a node does not answer
	"later-frame-taken":           1, // only the map tells a node of a later version
	"speaks-before-label":         1, // a node speaks it before its directory says so

	// What nodes forget.
	"refetch-hides-lost-copy":        1, // a fetch of the same version makes a read seem younger than a restart
	"any-rejection-ends-forgiven":    1, // a stale_read for another shard ends the forgiven reads
	"accept-forgets-other-copy":      1, // an accept ends the forgiven reads though a node has another commit's first copy
	"input-behind-a-wait-is-no-copy": 1, // a request that lies unread behind a slow one is taken for no first copy
	"unread-key-is-no-copy":          1, // a request whose key never came is taken for no first copy
	"stopping-node-is-a-witness":     1, // a node that turns connections away still vouches for what it was sent
	"restart-forgets-stray":          1, // a node that starts knows nothing of one that was removed and may still run
	"flood-ends-doubt-of-stream":     1, // a broken upload that is pushed out of the table leaves nothing
	"restart-ends-doubt-of-stream":   1, // a fetch from before a node's start permits what may be the rest of a stream

	// How reads end.
	"page-renews-nothing":            1, // a page of the feed moves a stale read on, and leaves no forgiven one
	"answer-forgives-nothing":        1, // so does a refusal, or the outcome of an add or a take
	"successor-starts-afresh":        1, // a repeated refusal makes a read seem younger than a restart
	"echo-excuses-later-reads":       1, // an echo excuses the reads that were replaced after its offer
	"rejection-names-every-question": 1, // a rejection excuses every read of a shard or a folder that it names
	"any-rejection-is-a-setback":     1, // attempts that were lost anyway count toward the two after which nothing is forgiven
	"accept-ends-uncovered-read":     1, // an accept ends a forgiven read that is still current, though no other read stands for it
	"one-name-ends-all-forgiven":     1, // a rejection for one forgiven read lets a fetch end the others
	"left-out-reads-end":             1, // the reads that a full list has left out end with those that a rejection names
	"own-write-ends-reserve":         1, // a write with no fetch ends a copy in reserve
	"forgiven-reserve-counts":        2, // a copy in reserve that a fetch has replaced counts, whatever its giver has done
	"ended-read-changes-stored":      1, // a take-back finds a read that only some replicas still have

	// Sockets.
	"kb8-first-byte-window":       1, // packets that were joined in a short stall are dated by the last
	"joined-packets-pass-for-one": 1, // a request that came in pieces during a stall is dated by its last

	// Resets.
	"doubted-reset-leaves-session-pruned": 1, // a reset that a fetch has overtaken gets 204, and does not mend a pruned session

	// The feed of changes.
	"unrecorded-quiet":             1, // that a page shows no more is no read
	"unrecorded-change":            1, // what a page shows is no read
	"change-current-when-recorded": 1, // an old version on it passes for a current one

	// Changes in a rejection.
	"unrecorded-diff":        1, // what a rejection shows is no read
	"unechoed-diff-replaces": 1, // it helps a commit that does not echo its receipt
	"echo-replaces-unshown":  1, // an echo also replaces reads that the rejection did not show
	"diff-on-unsent-version": 1, // a diff rests on a version that the session was never sent

	// Forks, joins, and resets that keep reads.
	"copy-is-newest":          1, // of several reads of a shard, only the latest is copied
	"earlier-memory-excused":  1, // a listing that is older than a reset is excused what its name did before that
	"copy-permits":            1, // a copy lets its session write
	"pruning-does-not-spread": 1, // a pruned session passes for one that has read nothing
	"kept-reads-end":          1, // a reset ends the reads that it was told to keep

	// Tombstones.
	"key-without-tombstone":          1, // a key whose outcome has gone is run again
	"forgotten-session-has-no-keys":  1, // an empty session takes the list of its keys with it
	"unlisted-key-taken-for-new":     1, // a key is not looked up though its session's list is incomplete
	"revival-outlasts-pruning":       1, // a name that has been reset is never again pruned
	"revival-dropped":                1, // a name that has been reset is soon pruned again
	"tombstones-lost-while-filing":   1, // those that come while a file is written are in neither place
	"tombstones-deleted-early":       1, // a file goes while the checkpoint on disk still names it
	"damaged-tombstones-forgotten":   1, // a damaged page is dropped, and leaves no hole
	"lost-tombstones-read-as-absent": 1, // a lookup in a hole finds nothing
	"hole-closed-unfilled":           1, // a peer's tombstones are not stored

	// Launchers that wait for a session to go stale.
	"unwatched-session": 1, // reads that are made during the wait are not watched
	"silent-cutoff":     1, // pruning wakes nobody
	"forgotten-news":    1, // a replica does not say that it has dropped old news

	// The record of commits.
	"sheet-not-saved":            1, // a checkpoint leaves out some of its entries
	"silent-trim":                1, // old entries go, and the horizon stays
	"horizon-not-saved":          1, // a replica that restarts takes its record for whole
	"record-outruns-a-partition": 1, // a page goes beyond what one node has searched
	"record-spans-a-loss":        2, // a page goes on across lost entries
	"rider-follows-nothing":      1, // a convoy's member has the wrong version before its write
	"sleeper-misses-subfolders":  1, // a query that waits is not woken by a write further down
	"sleeper-joins-late":         1, // it passes over what came between its own search and the lookout's
	"difference-ignored":         1, // a commit is said to rest on the baseline of its read set
	"record-omits-listings":      1, // a read set has only shards

	// Appends, adds and takes.
	"blind-write-widens":     1, // a blind write leaves a read that permits a PUT
	"blind-commit-decides":   1, // a fetch after it replaces older reads
	"ignored-bound":          1, // an add is applied whatever its sum
	"unrecorded-refusal":     1, // what an unread_target or a 422 tells is no read
	"unrecorded-fact":        1, // a broken bound or an empty folder is no read
	"taken-twice":            2, // a take that has lost its shard moves it all the same
	"convoy-skips-a-seat":    1, // a commit is placed though the one that it was composed on was not
	"rider-trusts-its-parts": 1, // a convoy does not ask a rider's questions again

	// Copies, inserts and patches.
	"unread-source-copied":      1, // a shard that has not been fetched can be copied
	"unread-source-moved":       2, // or moved
	"own-read-of-source-counts": 1, // the gateway's read of a source is recorded as the session's fetch
	"insert-on-newer-text":      1, // a line's number is applied to a parallel commit's text
	"index-on-newer-text":       1, // so is an item's index
	"invalid-accepted":          1, // a shard that must be valid is not checked

	// Reads of parts.
	"unchecked-part":       1, // a part is current whatever its answer has become
	"oldest-part-trusted":  1, // only the oldest answer to a question is checked
	"part-permits-whole":   1, // a part lets its session replace the whole shard
	"part-edit-widens":     1, // an edit inside a part leaves a read of the whole
	"leader-rejects-parts": 1, // the leader rejects a commit when a partly read shard has moved
	"line-left-open":       1, // the take of a line does not change it

	// Searches.
	"search-of-several-positions": 1, // each shard is searched as it is when its turn comes
	"unrecorded-hit":              1, // a shard whose lines are shown is no read
	"hit-current-when-recorded":   1, // its version is taken to have lasted until the search was recorded
	"unchecked-folders":           1, // the leader does not look for writes in a searched folder
	"list-of-writes-cut-short":    1, // it names only the first few
	"only-hits-checked":           1, // a new match is overlooked
	"deleted-match-overlooked":    1, // so is one that is no longer listed
	"own-write-hides-match":       1, // a session's write excuses what others wrote before it
	"own-match-rejects":           1, // a session's own write makes its search stale

	// Sub-agents that share a session.
	"ignored-version": 1, // a write is accepted whatever version it names
	"unasked-version": 1, // it need name none after two fetches of one version

	// Gateways' copies of sessions.
	"kept-view-ignores-gaps":      1, // a copy goes on after an event that it has not seen
	"kept-view-ignores-keys":      1, // it takes every key for new
	"kept-view-outlives-prune":    1, // the sequencer does not tell it of a cutoff
	"cutoff-spares-every-session": 1, // the sequencer says that a cutoff has spared an idle session
	"left-out-looks-empty":        1, // an entry that has given up its state goes on without it
	"past-lacks-unsaved-part":     1, // a gateway is not sent the events since the last checkpoint
	"shared-tag-spares-a-session": 1, // the gateway takes another session's event for its own
	"kept-view-ignores-tombstone": 1, // it starts from a pruned session as from a new one
	"stale-kept-view-believed":    1, // a commit claims that a copy which has missed events is current
	"known-session-taken-for-new": 1, // a replica gives an empty past for a session that it has stored
	"forgotten-keys":              1, // a checkpoint drops the list of a session's keys

	// Large read sets, and rejections that the leader writes.
	"stale-draft-confirmed":           1, // a replica confirms a gateway's view of a session that has had other events
	"confirmation-outlives-its-entry": 1, // the gateway takes that for an entry which has changed since
	"packed-read-counts-too-early":    1, // a packed fetch permits a commit that arrived before it
	"old-read-taken-for-current":      1, // nobody is asked about a loose read from before the writes that its gateway has heard of
	"batch-overlooks-a-write":         1, // a commit whose many checks were sent back takes them all to be current
	"packed-reads-unclaimed":          1, // the leader is told nothing of a view's packed reads
	"unchecked-pack":                  1, // it tests no write against them
	"written-read-stays-packed":       1, // a gateway leaves a read in its pack though it has heard of a write
	"stale-read-packed":               1, // it packs a read that is stale already
	"old-read-packed-unchecked":       1, // or one from before the writes that it has heard of, whatever the replicas say
	"old-pack-keeps-stale-reads":      1, // it leaves such a read in a pack that it has
	"fork-taken-for-checked":          1, // it takes a fork's copies to have been current at the fork
	"older-versions-outlast-a-gap":    1, // it goes on using the replicas' answers after it has missed some writes
	"old-answer-outlasts-a-gap":       1, // or one that was on its way then
	"fork-of-an-earlier-state":        1, // a replica shows the copies that it has kept from before its session's last event
	"gap-in-writes-overlooked":        1, // it takes the writes that the leader no longer lists for none
	"unheard-writes-ruled-out":        1, // it vouches for a read from before such a gap
	"unchecked-pack-brought-up":       1, // or for a pack from before it
	"full-bucket-forgets-a-write":     1, // a write that has been pushed out of its table counts as none
	"heard-write-overlooked":          1, // a large set of loose reads is taken to be current
	"unpacking-loses-a-read":          1, // some reads are lost when a pack is undone
	"reset-spares-packed-reads":       1, // a reset or an accept in scope commit ends only the loose reads
	"receipt-misses-packed-read":      1, // a receipt does not reach a fetch that has been packed
	"written-shard-stays-packed":      1, // a commit is not shown its session's read of a shard that it writes
	"record-keeps-unpacked-read":      1, // the record shows a read that has been taken out of its pack
	"record-names-an-older-pack":      1, // it shows the reads of the pack that was last logged
	"unsifted-read-set":               1, // the gateway claims a large read set whatever the replicas say
	"unchecked-read-set":              1, // the leader does not test the writes since then
	"leader-rejects-parallel":         1, // it rejects a commit for the session's own parallel write
	"kept-view-ignores-rejection":     1, // a copy applies the decision that the gateway sent, and not the one placed

	// The sequencer.
	"trusting-window":              1, // what the window has forgotten passes
	"unchecked-key":                1, // a key may have got an outcome since the gateway looked
	"unchecked-view":               1, // a session may have read more since the gateway looked
	"dropped-write-leaves-horizon": 1, // a full window drops a write, and still vouches for its time
	"follower-misses-a-key":        1, // a new leader does not know that sessions have used keys

	// Relays.
	"claims-before-the-bundle":       2, // a bundle is named as soon as one holder has it
	"skipped-payload-placed":         1, // the payloads of a submission that the leader dropped make events
	"payloads-out-of-order":          1, // a bundle's payloads are not in the order of its claims
	"overtaken-submission-placed":    1, // the leader takes what a gateway's old relay passes on late
	"follower-misses-claimed-writes": 1, // it takes only the last event of each operation from the claims

	// Consensus.
	"early-verdict":            1, // a commit is answered before its batch has committed
	"early-cut":                1, // the log is cut behind what has been applied, saved or not
	"earlier-arrears-dropped":  1, // a copy of arrears leaves out what only the last copy had
	"arrears-released-early":   1, // the copy is given up once a majority is back, and before that has saved it
	"vote-request-before-term": 1, // a candidate asks for votes before its term is on its disk
	"vote-below-the-bound":     2, // a node votes for a log that lacks what its disk may have lost
	"unfenced-twin":            3, // a process is heard though another has been granted a later tenure
	"swap-beside-a-twin":       4, // and a member ID is swapped in one entry, though it may be running on another host
	"second-founding":          1, // the founder's first disk forms another cluster
	"first-disk-under-the-log": 1, // the founder keeps its first disk's map beneath the real log's entries
	"trusted-old-disk":         2, // a node votes with a disk that has forgotten something

	// A vouch that may lose entries.
	"vouch-without-quarantine":  1, // the cluster goes on as if its log were whole
	"loss-spares-empty-session": 1, // a session that has only lost reads may commit

	// Clean stops.
	"any-peer-is-deputy":   1, // a stop note counts on the word of a peer that it does not name
	"note-outlives-deputy": 1, // a node that has named a deputy can still run without it
	"trusted-stop-note":    1, // a stop note counts on no word at all

	// Merges.
	"merged-text-is-the-base":     1, // a session is taken to know the text that its PUT was merged into
	"parallel-merges-repeat":      2, // two copies of one PUT are both merged
	"rider-trusts-its-comparison": 1, // a convoy does not compare a declared shard that its rider has only read
	"any-number-is-near":          1, // a read of a budget holds however far its numbers have moved
	"frame-is-not-compared":       1, // a read of a list holds once its frame has changed
	"ids-are-not-compared":        1, // or once another entry mentions the session's task
	"own-entries-are-forgotten":   1, // or once the session's claim has been cancelled
	"entry-lands-at-the-end":      2, // a task that is put before another lands after it, and nothing audits that
	"merge-drops-entries":         1, // a merge leaves out others' entries

	// The arena.
	"released-before-the-answer": 1, // a read lets go of its content before that has been written
	"freed-under-a-reader":       1, // a body that leaves the table is overwritten, whoever reads it
	"patched-under-a-reader":     1, // a delta is applied to a body that is being read

	// Storage.
	"skipped-log-sync":             1, // the log acknowledges what it has not synced
	"s3-delete-skips-trash":        1, // what an S3 delete removes is not kept
	"purge-spares-pages":           1, // a purge leaves the content in the pages of revisions
	"purge-spares-segments":        1, // or in the files of blobs
	"purge-spares-log":             1, // or in those of the log
	"purge-spares-trash":           1, // or in the trash
	"redaction-ends-the-reads":     1, // a session that loses the text of a purged shard loses its reads too
	"purged-version-from-cache":    1, // a node that has cached a purged version gives it out
	"skipped-blob-sync":            1, // the blob store does so
	"reused-file-keeps-salt":       1, // a segment's old records pass for new ones
	"reused-file-renamed-unsynced": 1, // a power loss gives a reused file its old name, under which its new records do not count
	"one-copy-of-a-blob":           1, // one replica's word is enough
	"swept-attachment":             1, // a replica that restarts forgets the blobs that hold long rejections
	"early-sweep":                  2, // blobs that a commit may still name are deleted

	// Holders, and the merged feed.
	"empty-part":                     1, // a holder that lacks a bundle sends a part with no events
	"entry-applied-in-part":          1, // a feed goes on before the slowest group's part has come
	"bundle-acknowledged-unsynced":   1, // a holder acknowledges what it has not synced
	"bundle-deleted-before-the-cut":  1, // it deletes a bundle that can no longer be named, though the log has named it
	"bundle-deleted-before-its-time": 1, // it deletes one that the log may yet name
	"group-dropped-early":            1, // a closed group leaves the map before the cut has passed its bundles
	"holder-whole-at-once":           1, // a new or restarted holder counts as whole before it has fetched anything

	// Rebuilds.
	"spool-drops-events":      1, // a copy misses the events that came while it was on its way
	"unlisted-blob-forgotten": 1, // a missing blob is never fetched if the list of them is full
	"copy-keeps-old-records":  1, // a copy leaves in place the records that its source has deleted
	// Readiness.
	"passed-checkpoint-counts": 1, // a node is ready though the cut has passed its checkpoints
	// Pages of records.
	"loaded-head-unfiltered":     1, // after a start, a shard whose head is not in memory passes for absent
	"revision-dropped-with-page": 1, // a version that is kept goes with its page
	"expired-history-kept":       1, // old versions stay past their retention
	"session-dropped-with-page":  1, // a session that no cutoff covers goes with its page
	"repeat-unnoticed":           1, // a record passes for the latest though one index has a later one
	"outcome-dropped-early":      1, // a page of outcomes goes within the retention

	// Old versions.
	"unlogged-horizon":       1, // a replica drops old versions on its own word
	"denied-body-given-up":   1, // a replica does without a version after the horizon, once its sources lack it
	"absent-holder-given-up": 1, // a version counts as lost while a node that may have it is down
	"custody-ends-at-once":   1, // a node that has left a partition erases its bodies before the replicas have them

	// Paths that seeds seldom reach, and scripted tests do.
	"folders-outlast-recent-writes":    1, // the leader takes a folder's writes that it has forgotten for none
	"move-ignores-newcomer":            1, // a majority of the old holders is enough during a move
	"left-relay-placed-nothing":        1, // a gateway takes what it sends again, after leaving its relay, for a first copy
	"decision-overtakes-relayed-fetch": 1, // a gateway is not told of a decision that was placed while its fetch lay at the relay
	"missed-claims-leave-horizon":      1, // a follower that lacks a bundle's claims still vouches for its sessions
	"any-acknowledgement-counts":       1, // a bundle passes for stored once another is
	"search-misses-unsaved-heads":      1, // the search for those looks only at the last checkpoint
	"news-before-the-watch":            1, // a write between a look and the watch that follows it is missed
	"unanswered-news-dropped":          1, // news that no replica gave is not asked for again
	"past-chain-unlisted":              1, // an old version cannot be found by its shard
	"old-record-stays-in-page":         1, // a page still has a session that has been shrunk
	"key-dropped-with-page":            1, // a key is left out of its session's list
	"unchecked-emptiness":              1, // a folder counts as empty on a lagging replica's word
}
