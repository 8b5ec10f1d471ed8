package timing

import (
	"testing"
	"time"
)

func TestTimeoutsKeepTheirOrder(t *testing.T) {
	const (
		heartbeat     = HeartbeatTicks * RaftTick
		lease         = LeaseTicks * RaftTick
		firstCampaign = TimeoutTicks * RaftTick
		lastCampaign  = (TimeoutTicks + TimeoutSpreadTicks + 3*StaggerTicks) * RaftTick // of four followers
		retry         = (RetryTicks + RetrySpreadTicks) * RaftTick
		report        = ReportTicks * RaftTick
	)
	for _, r := range []struct {
		shorter, longer time.Duration
		orElse          string
	}{
		// A stop.
		{2 * report, StopNotice, "one lost heartbeat leaves a voter that stops without a deputy"},

		// A request.
		{RequestTimeout, AnswerWithin, "a request that times out is answered later than promised"},
		{FailoverWithin, WorkMargin, "a request that has waited for its turn cannot ride out a failover"},
		{WorkMargin, RequestTimeout, "no request can wait for a turn"},
		{FailoverWithin + ResendAfter + AskTimeout, RequestTimeout, "one dead node, which led and held a replica, can make a request fail"},
		{RequestTimeout, CommitLifetime, "a commit expires while its gateway is still trying"},
		{MaxCommitHold + FailoverWithin, CommitLifetime, "a commit expires because it waited for a turn"},
		{MaxLightHold + RequestTimeout, CommitLifetime, "a commit that is held for a turn can no longer be accepted"},
		{MaxCallHold + RequestTimeout, KeepNotices, "a call that is held for its turn outlives the notice that cancels it"},
		{RequestTimeout, KeepNameChanges, "a partition forgets the names that a listing in progress needs"},
		{MaxBlindSpell + AskTimeout, KeepEnded, "one lost question leaves a commit without the reads at its arrival"},
		{HoldReadsAfter + AskTimeout, KeepEnded, "one lost question leaves a slow upload without the reads at its arrival"},
		{KeepEnded, IdleSessionAge, "a session leaves memory, and with it the ended reads that a commit in flight needs"},
		{DroppedWithin, NewsWithin, "a commit overtakes a take-back"},
		{RequestTimeout, NewsWithin, "a retry overtakes a first copy that another gateway is still judging"},
		{MaxBlindSpell, RollCallWait, "a node that has not stalled is left out of a roll call"},
		{SettleWait + RollCallWait + AskTimeout, KeepEnded, "a silent node leaves a commit without the reads at its arrival"},
		{MinHedge, StakeWait, "one silent replica makes fetches end their connections"},
		{2 * RetellEvery, SettleWait, "one lost sent set makes a commit fail as unread"},
		{2 * RetellEvery, HoldReadsAfter, "one lost sent set makes a slow upload fail as unread"},
		{2 * AskTimeout, MinHistoryAge, "a version is gone before the gateway that has recorded its read can fetch it"},

		// Tokens.
		{RefreshTableEvery + FailoverWithin, MaxTableAge, "a failover makes every request wait for the table of tokens"},
		{FailoverWithin + ResendAfter + MaxTableAge, RequestTimeout, "a revocation gets 503 because the leader is lost"},

		// Relays.
		{ReassureEvery + 2*RelayReview, RelaySilence - SubmitReview, "a slow leader makes every gateway leave its relay"},
		{SlowStore + RelaySilence, StoreWithin, "a relay drops submissions for which their gateways still wait"},
		{SlowStore + RelaySilence + lastCampaign, FailoverWithin, "accepts stop for too long when the leader is lost together with holders"},
		{SilentAfter + report, ShunRelay, "a gateway tries a dead relay again before it hears of its silence"},
		{LeaderSilence + StoreWithin + ResendAfter, BundleLifetime, "a bundle is too old when the leader comes to it"},

		// Ticks and submissions.
		{MaxTick, TickSlack, "a gateway that keeps its longest tick does not count as ticking"},
		{TickSlack + MaxAskedTick, TickingFor, "a gateway that keeps the longest tick is not waited for"},
		{BusySubmissions * MaxAskedTick, PaceWindow, "a gateway that keeps the longest tick looks idle"},
		{BatchesWait + MaxGathering + NewsWait, ResendAfter, "a submission is sent again while it is being gathered"},
		{CommitLifetime, ForgetClientAfter, "a repeated submission can be ordered as new"},

		// Elections.
		{3 * heartbeat, lease, "two lost heartbeats depose a leader"},
		{NewLeaderSlowdown * heartbeat, lease, "a new leader's followers give up on it between two heartbeats"},
		{StalledAfter, firstCampaign << MaxElectionDoublings, "a disk that has not stalled is too slow for its vote ever to count"},
		{heartbeat, PunctualGap, "no idle leader counts as punctual"},
		{PunctualGap, PunctualLease, "a leader that counts as punctual is given up"},
		{PunctualLease, lease, "a punctual leader is not given up early"},
		{lease, firstCampaign, "a candidate's peers still ignore it"},
		{lastCampaign + retry, FailoverWithin, "one lost election breaks the promised time"},
		{lastCampaign + retry, ElectionWait, "a restarted node resumes its old ID while its peers are still electing"},

		// Who is alive.
		{2 * report, SilentAfter, "one lost report makes a node look silent"},
		{2 * report, LeaderSilence, "one lost reply makes a gateway stop submitting to a live leader"},
		{FailoverWithin, LiveWithin, "a change of leader makes healthy nodes look dead"},
		{SilentAfter, LiveWithin, "a node's work is moved while requests still go to it"},
		{IdleBatchEvery + 2*report, LeaderSilence, "an idle cluster looks as if it could commit nothing"},
		{LiveWithin, StalledAfter, "a node whose disk has stalled is given work"},
		{StalledAfter, AnswerWithin, "a check of health that waits for a slow log is answered later than promised"},
		{DiskBehindTicks*RaftTick + lease, FailoverWithin, "a leader's stalled disk stops accepts for longer than promised"},
		{LiveWithin, GoneAfter, "a node is replaced while it counts as live"},
		{GoneAfter, ExcuseAfter, "the voters shrink to two where a spare node could have been the third"},
		{SilentAfter, StragglerWait, "a majority goes on before it can tell who is missing"},

		// Feeds and questions to replicas.
		{IdleBatchEvery, FeedTimeout, "an idle cluster's feeds keep changing their source"},
		{FeedLeisure, FeedHedgeAfter, "a source that pushes at leisure is taken to be slow"},
		{HurryEvery, HurryFor, "a request that waits for the log may find its source at leisure, and be unable to say so"},
		{FeedLease + FeedTimeout, ServeTimeout, "a subscription ends in an error, and its source is passed over"},
		{FeedTimeout + 2*FeedHedgeAfter, LagAllowed, "a node's replicas stop answering whenever its feed's source dies"},
		{2 * MaxHedge, AskTimeout, "a question starts afresh before the third replica has been asked"},
		{RenewSnapshotEvery, MinHistoryAge, "history is trimmed before a new snapshot's hold arrives"},
		{3 * RenewSnapshotEvery, SnapshotLease, "two lost renewals end a snapshot"},
	} {
		if r.shorter >= r.longer {
			t.Errorf("%v must be less than %v, or else %s", r.shorter, r.longer, r.orElse)
		}
	}
}
