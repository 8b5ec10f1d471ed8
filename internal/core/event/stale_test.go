package event

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"readgate"
	"readgate/internal/net/wire"
	"readgate/internal/net/wire/wiretest"
)

func TestLongRejectionIsPacked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{maxPlainStale, maxPlainStale + 1, 9000} {
		outcome := Outcome{Verdict: readgate.StaleRead, Hash: SHA256}
		for i := range n {
			read := readgate.Read{
				Subject: readgate.Subject{Name: fmt.Sprintf("projects/notes/%05d.md", i), Listing: i%50 == 0},
				Version: readgate.Position(1e9 + random.IntN(1e6)), Carried: i%7 == 0,
			}
			outcome.Stale = append(outcome.Stale, readgate.Stale{Read: read, Current: read.Version + 1e6, By: fmt.Sprint("team/writer-", random.IntN(20))})
		}
		encoded := wire.Marshal(&outcome)
		var decoded Outcome
		if err := wire.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded, outcome) {
			t.Errorf("%d reads did not come back: %v", n, err)
		}
		if n == 9000 && len(encoded) > 10*n { // unpacked, each takes 51 bytes
			t.Errorf("%d reads take %d bytes", n, len(encoded))
		}
	}
}

func FuzzStaleColumns(f *testing.F) { wiretest.Fuzz(f, new(staleColumns), new(packedStale)) }
