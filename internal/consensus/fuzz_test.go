package consensus

import (
	"testing"

	"readgate/internal/consensus/protocol"
	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(envelope), new(heartbeat), new(heartbeatReply), new(protocol.Stream), new(protocol.Submission), new(protocol.Parcel), new(protocol.Returned), new(protocol.Verdicts),
		new(command), new(state), new(RestoreStep), new(refusal), new(changeRequest[ruleChange, *ruleChange]),
	)
}
