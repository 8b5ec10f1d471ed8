package socket

import (
	"net"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/verify/knownbug"
)

func TestJoinedPacketsAreDatedByThePollThatSawTheFirst(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	settle(t, client, server)
	say(t, client)
	for !Readable(server) {
		time.Sleep(time.Millisecond)
	}
	server.poller.hurry()
	seen := time.Now()
	time.Sleep(time.Millisecond)
	say(t, client)
	if late := arrivalOn(t, server).Sub(seen); late > 0 {
		t.Errorf("they are dated %v after that poll", late)
	}
}

// On a slow machine the gap may grow into a stall, which is dated rightly.
func TestPacketsThatCameBeforeOneLookAreDatedByTheFirstOfThem(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	settle(t, client, server)
	server.poller.mu.Lock() // so that no poll comes between them
	first := say(t, client)
	time.Sleep(timing.MaxBlindSpell / 3)
	say(t, client)
	server.poller.mu.Unlock()
	late := arrivalOn(t, server).Sub(first)
	knownbug.ByChance(t, "kb8-first-byte-window", late <= 0, "they are dated %v after the first was sent", late)
}

// settle has a first byte read, with no poll under way that could have seen it.
func settle(t *testing.T, client net.Conn, server *pacedConn) {
	say(t, client)
	for !Readable(server) {
		time.Sleep(time.Millisecond)
	}
	server.poller.hurry()
	server.poller.mu.Lock()
	defer server.poller.mu.Unlock()
	arrivalOn(t, server)
}
