package recovery

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f, new(pinRequest), new(pinned), new(copyRequest), new(copyPage))
}
