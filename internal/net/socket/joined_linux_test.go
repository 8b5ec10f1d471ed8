package socket

import (
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/verify/knownbug"
)

// On a slow machine the gap may grow into a stall, which is dated rightly.
func TestPacketsThatCameBeforeOneLookAreDatedByTheFirstOfThem(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	say(t, client)
	arrivalOn(t, server)
	first := say(t, client)
	time.Sleep(timing.MaxBlindSpell / 3)
	say(t, client)
	late := arrivalOn(t, server).Sub(first)
	knownbug.ByChance(t, "kb8-first-byte-window", late <= 0, "they are dated %v after the first was sent", late)
}
