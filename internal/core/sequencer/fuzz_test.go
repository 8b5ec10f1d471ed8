package sequencer

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(Op), new(Check), new(Read), new(Commit), new(Staged), new(Result),
	)
}
