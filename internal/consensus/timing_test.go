package consensus

import (
	"testing"
	"time"

	"readgate/internal/core/event"
	"readgate/internal/core/placement"
)

// No timeout here decides what is safe, but several work only if they are longer than another.
func TestTimeoutsKeepTheirOrder(t *testing.T) {
	const (
		heartbeat     = heartbeatTicks * tickEvery
		lease         = leaseTicks * tickEvery
		firstCampaign = timeoutTicks * tickEvery
		lastCampaign  = (timeoutTicks + timeoutSpreadTicks + 3*staggerTicks) * tickEvery // of four followers
		retry         = (retryTicks + retrySpreadTicks) * tickEvery
		report        = reportTicks * tickEvery
		promisedPause = 700 * time.Millisecond // accepts, when the leader is lost
	)
	for _, r := range []struct {
		shorter, longer time.Duration
		orElse          string
	}{
		{3 * heartbeat, lease, "two lost heartbeats depose a leader"},
		{lease, firstCampaign, "a candidate's peers still ignore it"},
		{lastCampaign + retry, promisedPause, "one lost election breaks the promised time"},
		{2 * report, silentAfter, "one lost report makes a node look silent"},
		{silentAfter, placement.LiveWithin, "a node's work is moved while requests still go to it"},
		{placement.LiveWithin, placement.DefaultGoneAfter, "a node is replaced while it counts as live"},
		{lastCampaign + retry, electionWait, "a restarted node resumes its old ID while its peers are still electing"},
		{silentAfter, stragglerWait, "a majority goes on before it can tell who is missing"},
		{idleBatchEvery, feedTimeout, "an idle cluster's feeds keep changing their source"},
		{tickSlack + maxAskedTick, tickingFor, "a gateway that keeps the longest tick is not waited for"},
		{busySubmissions * maxAskedTick, paceWindow, "a gateway that keeps the longest tick looks idle"},
		{batchesWait + maxGathering + newsWait, resendAfter, "a submission is sent again while it is being gathered"},
		{event.Lifetime, forgetClientAfter, "a repeated submission can be ordered as new"},
	} {
		if r.shorter >= r.longer {
			t.Errorf("%v must be less than %v, or else %s", r.shorter, r.longer, r.orElse)
		}
	}
}
