package recovery

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) { wiretest.Fuzz(f, new(copyRequest), new(copyPage)) }
