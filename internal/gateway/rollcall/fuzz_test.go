package rollcall

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) { wiretest.Fuzz(f, new(question), new(report), new(mark), new(tally)) }
