package consensus

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(envelope), new(heartbeat), new(heartbeatReply), new(stream), new(submission), new(verdicts),
		new(feedRequest), new(subscription), new(push), new(Entry), new(Stretch), new(nodeRequest), new(state), new(RestoreStep),
	)
}
