package session

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(State), new(View),
	)
}
