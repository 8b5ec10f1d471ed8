package staging

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f, new(Blob), new(stagedBlob), new(ack), new(fetchRequest), new(fetched))
}
