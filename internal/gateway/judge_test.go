package gateway

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

func TestOnlyARejectionThatFitsInAFrameIsOrdered(t *testing.T) {
	if testing.Short() {
		t.Skip("it compresses 100 MB")
	}
	source, raw := rand.NewChaCha8([32]byte{}), make([]byte, readgate.MaxNameBytes/4*3)
	random := func(int) string {
		_, _ = source.Read(raw)
		return base64.RawURLEncoding.EncodeToString(raw)
	}
	alike := func(i int) string { return fmt.Sprint(strings.Repeat("x", readgate.MaxNameBytes-10), i) }
	for _, c := range []struct {
		reads int
		name  func(int) string
		fits  bool
	}{{10_000, random, true}, {90_000, alike, true}, {90_000, random, false}} {
		stale := make([]readgate.Stale, c.reads)
		for i := range stale {
			stale[i].Name, stale[i].By, stale[i].Current = c.name(i), c.name(i), 1
		}
		switch j := rejectStale(stale); {
		case c.fits && (j.refusal != nil || len(j.outcome.Stale) != c.reads):
			t.Errorf("of %d stale reads it names %d, with the refusal %v", c.reads, len(j.outcome.Stale), j.refusal)
		case !c.fits && j.refusal == nil:
			t.Errorf("it orders %d bytes, and a frame has %d", len(wire.Marshal(&j.outcome)), transport.MaxFrameBytes)
		}
	}
}
