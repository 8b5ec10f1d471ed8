package socket

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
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

func TestNothingIsDatedBeforeAPollThatWasAskedFor(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	settle(t, client, server)
	asked := time.Now()
	server.Poll()
	server.poller.mu.Lock() // a stall
	say(t, client)
	time.Sleep(2 * timing.MaxJoinedGap)
	say(t, client)
	server.in.exhausted = false
	early := asked.Sub(arrivalOn(t, server))
	if server.poller.mu.Unlock(); early > 0 {
		t.Errorf("two packets are dated %v before it", early)
	}
}

// The node sees the socket empty, and two packets come before its next look. The kernel gives the stamp of the second.
func TestPacketsThatCameBeforeOneLookAreDatedByTheFirstOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const noSocket = -1 // so the kernel never says that they were one packet
		c := new(pacedConn)
		var early time.Time
		c.poller = &poller{began: time.Now(), Pacing: Pacing{DatedEarly: func(date time.Time) { early = date }}}
		time.Sleep(time.Second)
		c.poller.polled.Store(int64(time.Since(c.poller.began)))
		time.Sleep(time.Millisecond)
		first := time.Now()
		time.Sleep(timing.MaxBlindSpell / 3)
		c.beforeTaking()
		if date := c.dateOf(noSocket, time.Now()); date.After(first) || !date.Equal(early) {
			t.Errorf("they are dated %v after the first was sent, and the early date is %v", date.Sub(first), early)
		}
	})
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
