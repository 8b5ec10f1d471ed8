package rollcall

import (
	"testing"

	"readgate/internal/core/register"
	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f, new(question), new(tidings), new(register.Report), new(register.Summary), new(register.Call), new(register.Claim))
}
