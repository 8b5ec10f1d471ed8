package feed

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f, new(Request), new(Part), new(subscription), new(hurry), new(push), new(Entry), new(Stretch))
}
