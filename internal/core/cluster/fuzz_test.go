package cluster

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(Stamp), new(Map), new(Node), new(Partition), new(Report), new(Choices), new(Roster),
	)
}
