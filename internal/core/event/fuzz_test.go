package event

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(Header), new(Event), new(RequestID), new(Receipt), new(Read), new(Decision), new(Outcome), new(Prune),
		new(Revision), new(Touch), new(Spent), new(SentSet),
	)
}
