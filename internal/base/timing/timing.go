// Package timing holds the timeouts that work only if they are longer or shorter than one in
// another part of the system. Its test lists each such relation, and what goes wrong without it.
// A timeout that depends on no other stays beside its code.
//
// A bad value makes the cluster slow, or has it refuse requests. Only two sorts can do more harm:
// those in arrival.go are how exactly a commit's arrival is known, and those in log time are part of how
// the log is applied, so all nodes of a cluster must have the same.
package timing

import "time"

// What the documentation promises.
const (
	// AnswerWithin is how soon every request is answered, unless its client is declared patient. Common HTTP clients give up after 5 s.
	AnswerWithin = 4 * time.Second
	// FailoverWithin is the longest that accepts stop when the leader is lost.
	FailoverWithin = 700 * time.Millisecond
)

// A request.
const (
	// RequestTimeout is how long a gateway works on a request, unless the operator sets another.
	RequestTimeout = 3800 * time.Millisecond
	// WorkMargin is kept back from a deadline for the read or the commit itself, when it waits for a turn.
	WorkMargin = time.Second
	// MaxCommitHold is how long a commit waits for another session's turn to end.
	MaxCommitHold = 3 * time.Second
	// MaxLightHold is the same for a patient client's commit that rests on no whole read of the shard.
	MaxLightHold = 20 * time.Second
	// MaxCallHold is how long a read is held for its turn if its client can cancel it, however patient that is.
	MaxCallHold = 90 * time.Second
	// PatienceMargin is kept back from a client's patience, for connecting and for the answer's way.
	PatienceMargin = 500 * time.Millisecond
	// HoldReadsAfter is how long an upload lasts before its gateway takes a view of the session, and keeps it.
	HoldReadsAfter = KeepEnded / 4
	// SettleWait is how long a commit waits to hear whether a fetch was delivered. It
	// runs out only if that fetch's gateway has died or its client is very slow.
	SettleWait = 250 * time.Millisecond
	// RetellEvery is how often a gateway sends its sent set again, in case it was lost.
	RetellEvery = 100 * time.Millisecond
)

// A node's copy of the table of tokens.
const (
	// RefreshTableEvery is the age at which it is replaced, if the cluster answers.
	RefreshTableEvery = time.Second
	// MaxTableAge is how long the node shows anything on its word. A revocation waits so long for a silent node.
	MaxTableAge = 2500 * time.Millisecond
)

// Ticks and submissions.
const (
	// MaxTick is the longest tick that a gateway chooses by itself.
	MaxTick = 3500 * time.Microsecond
	// MinAskedTick and MaxAskedTick bound the tick that the leader of a large cluster asks for.
	MinAskedTick = time.Millisecond
	MaxAskedTick = 10 * time.Millisecond
	// A gateway is busy if it sent BusySubmissions in the last PaceWindow.
	BusySubmissions = 50
	PaceWindow      = time.Second
	// TickSlack is about the longest that a tick lasts, however short it is meant to be.
	TickSlack = 8 * time.Millisecond
	// BatchesWait is how long the batches of one tick wait for one that has not come.
	BatchesWait = 3 * time.Millisecond
	// MaxGathering bounds the leader's wait for a gateway that is late, or has nothing to send after all.
	MaxGathering = 2500 * time.Microsecond
	// TickingFor is how long after its last tick the leader expects a gateway again.
	TickingFor = 20 * time.Millisecond
	// NewsWait is how long after the last batch a sent set gets one of its own.
	NewsWait = 6 * time.Millisecond
	// ResendAfter is how long a leader may take before a gateway sends another submission, whose answer shows whether the last was lost.
	ResendAfter = 500 * time.Millisecond
	// ForgetClientAfter is how long the leader remembers a gateway's last submission.
	ForgetClientAfter = time.Hour
	// IdleBatchEvery keeps log time moving when there is nothing to order.
	IdleBatchEvery = 200 * time.Millisecond
)

// Relays.
const (
	// RelayReview is how often a busy relay looks at its timers, and SubmitReview the same for a gateway.
	RelayReview  = 5 * time.Millisecond
	SubmitReview = 20 * time.Millisecond
	// ReassureEvery is how often a relay speaks to a gateway whose verdicts have not come.
	ReassureEvery = 25 * time.Millisecond
	// SlowStore is how long a bundle may take to be stored before its relay stops doing so.
	SlowStore = 50 * time.Millisecond
	// RelaySilence is the silence after which a gateway leaves its relay. It grows to MaxRelaySilence where the link to the leader is late too.
	RelaySilence    = 80 * time.Millisecond
	MaxRelaySilence = 320 * time.Millisecond
	// StoreWithin is how long a relay waits for a bundle to be stored, before it drops all that it holds.
	StoreWithin = 200 * time.Millisecond
	// ShunRelay is how long a gateway does not try a relay that has failed it.
	ShunRelay = time.Second
)

// RaftTick is how often a member looks at its timers.
const RaftTick = 10 * time.Millisecond

// Elections, in RaftTicks. One starts 300 ms after the leader's last word, sooner if it has been punctual, and at once if its connections break.
const (
	// HeartbeatTicks lies between a leader's heartbeats.
	HeartbeatTicks = 5
	// LeaseTicks is how long a follower ignores candidates after a leader's word,
	// and how long a leader lasts without a majority.
	LeaseTicks = 28
	// A follower stands after TimeoutTicks of silence. We count those, and not Raft, whose
	// range of one to two leases would make failover slow.
	TimeoutTicks       = 30
	TimeoutSpreadTicks = 10
	// StaggerTicks lies between followers that stand. If they drew lots instead, one
	// election in ten would split the vote.
	StaggerTicks = 3
	// After a lost election, or a broken connection to the leader, it takes less.
	RetryTicks       = 6
	RetrySpreadTicks = 10
	// MaxElectionDoublings is how often the time for an election doubles, while one after another fails.
	MaxElectionDoublings = 4
	// NewLeaderSlowdown stretches a leader's lease, and the time between its heartbeats, until its first entry
	// has committed. That lease must cover a whole round trip, and a later one only the gap between two answers.
	NewLeaderSlowdown = 3
)

// A follower gives up on a leader after PunctualLease, if it has heard that one every PunctualGap for the last PunctualFor.
const (
	PunctualGap   = (HeartbeatTicks + 3) * RaftTick
	PunctualLease = (2*HeartbeatTicks - 1) * RaftTick
	PunctualFor   = 3 * time.Second
	// HastyFor is how long it does not, after that has deposed a leader which had only stalled.
	HastyFor = 5 * time.Minute
)

// Who is alive.
const (
	// ReportTicks lies between a node's reports to the members, in RaftTicks.
	ReportTicks = 10
	// SilentAfter is the silence after which other nodes stop asking a node.
	SilentAfter = 5 * ReportTicks * RaftTick
	// StopNotice is the least time for which a voter that stops listens, to learn which peers stay up.
	StopNotice = 3 * ReportTicks * RaftTick
	// LeaderSilence is how long a node believes in a leader after its last word.
	LeaderSilence = time.Second
	// LiveWithin is how recently a node must have reported to be given work.
	LiveWithin = 2 * time.Second
	// StalledAfter is how long a write may take before its node counts as silent.
	StalledAfter = 3 * time.Second
	// DiskBehindTicks is how long, in RaftTicks, a leader orders nothing for want of its own disk before it hands over.
	DiskBehindTicks = 25
	// GoneAfter is the silence after which a node's work is given to others, by default.
	GoneAfter = 20 * time.Second
	// ExcuseAfter is the silence after which the sequencer does without a voter that it cannot replace, by default.
	ExcuseAfter = time.Minute
	// StragglerWait is how long a majority that has restarted waits for the other nodes' word.
	StragglerWait = 1500 * time.Millisecond
	// ElectionWait is how long a node that has restarted leaves a majority of its peers to elect without it.
	ElectionWait = 3 * time.Second
)

// Feeds and questions to replicas.
const (
	// ServeTimeout is how long a node works on another's call.
	ServeTimeout = 2 * time.Second
	// FeedTimeout is how long a feed's source may have nothing new before another is tried.
	FeedTimeout = IdleBatchEvery + 100*time.Millisecond
	// FeedHedgeAfter is how long it may withhold what is known to have committed.
	FeedHedgeAfter = 25 * time.Millisecond
	// FeedLeisure lies between the pushes to a busy node's replicas, unless a request there waits for the log.
	FeedLeisure = 16 * time.Millisecond
	// HurryEvery is the least time between two of its messages that say so.
	HurryEvery = 25 * time.Millisecond
	// HurryFor is how long it is then pushed to in each tick.
	HurryFor = 40 * time.Millisecond
	// FeedLease is how long a source pushes for one subscription, and so how long it may do so in vain.
	FeedLease = 500 * time.Millisecond
	// LagAllowed is how far behind the log's time a node's replicas still answer queries.
	LagAllowed = time.Second
	// MinHedge and MaxHedge bound how long one replica has before the next is asked too.
	// The latter is reached only where all are slow. If links are full, each question that is put again makes them fuller.
	MinHedge = 30 * time.Millisecond
	MaxHedge = 240 * time.Millisecond
	// AskTimeout is how long all replicas have before lost questions are put again.
	AskTimeout = 500 * time.Millisecond
	// MaxSilence is how long a command waits for a node that neither sends nor takes a byte.
	// The kernel of a host whose node has frozen keeps the connection alive for ever.
	MaxSilence = 2 * time.Minute
	// A replica keeps history for a snapshot until SnapshotLease after its end, or after its reader has been
	// silent for MaxSilence. The reader is heard each RenewSnapshotEvery.
	SnapshotLease      = 10 * time.Second
	RenewSnapshotEvery = 500 * time.Millisecond
)

// When things may be forgotten, in log time.
const (
	// CommitLifetime is how long a commit can be accepted after its gateway began it.
	// It is what makes forgetting safe: a staged blob that no commit has named by then never will be.
	CommitLifetime = 30 * time.Second
	// BundleLifetime is the same for a stored bundle: how long after its birth the log may name it.
	BundleLifetime = 5 * time.Second
	// ActivityKept is how long the sequencer remembers a key, and who made a write, at least, if it has the memory.
	ActivityKept = 30 * time.Second
	// PackKept is how long it remembers the hashes of a session's packed reads. It should outlast an agent's think time.
	PackKept = 2 * time.Minute
	// KeepEnded is how long a view can still be taken from before a read stopped counting.
	KeepEnded = time.Second
	// KeepReplaced takes its place for a few reads that fetches and writes have replaced. It outlasts a commit that is answered in time.
	KeepReplaced = AnswerWithin + KeepEnded
	// KeepNotices is how long the notice of a cancelled call waits for that call.
	KeepNotices = 2 * time.Minute
	// IdleSessionAge is how long a saved session stays in a replica's memory without an event.
	IdleSessionAge = 3 * time.Second
	// KeepNameChanges is how long a listing can take to reach a partition.
	KeepNameChanges = 5 * time.Second
	// MinHistoryAge is how long a version is kept after the next has replaced it, whatever the budget.
	MinHistoryAge = 2 * time.Second
)
