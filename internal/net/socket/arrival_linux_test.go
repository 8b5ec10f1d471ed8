package socket

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/socket/kernel"
)

// pacedPair returns both ends of a connection whose server end is read only when the test says so.
func pacedPair(t *testing.T) (client net.Conn, server *pacedConn, dial func() net.Conn, ln net.Listener) {
	t.Helper()
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		ln, err = Paced(plain, Pacing{Pause: func() time.Duration { return 0 }, Ready: func([]any, time.Time) {}})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = ln.Close() })
	dial = func() net.Conn {
		c, err := net.Dial("tcp", ln.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	client = dial()
	return client, acceptPaced(t, ln), dial, ln
}

func acceptPaced(t *testing.T, ln net.Listener) *pacedConn {
	t.Helper()
	c, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c.(*pacedConn)
}

func say(t *testing.T, c net.Conn) (sentBy time.Time) {
	t.Helper()
	if _, err := c.Write([]byte("x")); err != nil {
		t.Fatal(err)
	}
	return time.Now()
}

func arrivalOn(t *testing.T, c *pacedConn) time.Time {
	t.Helper()
	if _, err := c.Read(make([]byte, 100)); err != nil {
		t.Fatal(err)
	}
	return c.Arrived()
}

// The sleeps make the stall. Longer ones would do as well.
func TestBytesThatWaitInAStalledProcessAreDatedByTheFirstOfThem(t *testing.T) {
	const stall = 3 * timing.MaxBlindSpell
	client, server, dial, ln := pacedPair(t)
	say(t, client)
	lastSeen := arrivalOn(t, server)

	server.poller.mu.Lock()
	unaccepted := dial()
	say(t, unaccepted)
	first := say(t, client)
	time.Sleep(stall)
	say(t, unaccepted)
	say(t, client)
	server.poller.mu.Unlock()

	for name, c := range map[string]*pacedConn{"an old connection": server, "a new one": acceptPaced(t, ln)} {
		if arrived := arrivalOn(t, c); arrived.After(first) || lastSeen.Sub(arrived) > time.Minute {
			t.Errorf("on %s they are dated %v after the first was sent", name, arrived.Sub(first))
		}
	}
}

func TestOnePacketThatWaitsInAStalledProcessIsDatedExactly(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	const earlierPackets = 3
	for range earlierPackets {
		say(t, client)
	}
	if _, err := io.ReadAtLeast(server, make([]byte, 100), earlierPackets); err != nil {
		t.Fatal(err)
	}
	server.CountPackets()
	for range earlierPackets { // requests in one packet need no count
		say(t, client)
		arrivalOn(t, server)
	}

	server.poller.mu.Lock()
	time.Sleep(3 * timing.MaxBlindSpell)
	before := time.Now()
	after := say(t, client)
	time.Sleep(3 * timing.MaxBlindSpell)
	server.poller.mu.Unlock()

	// A stall between readings of the two clocks can only make it seem earlier, so the bounds are wide.
	if arrived := arrivalOn(t, server); before.Sub(arrived) > 2*timing.MaxBlindSpell || arrived.Sub(after) > 2*timing.MaxBlindSpell {
		t.Errorf("it is dated %v after it was sent", arrived.Sub(before))
	}
}

func TestQuietSpellIsNoStall(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	say(t, client)
	arrivalOn(t, server)
	quietFrom := time.Now()
	for server.poller.began.Add(time.Duration(server.poller.polled.Load())).Sub(quietFrom) < 2*timing.MaxBlindSpell {
		time.Sleep(pulseEvery)
	}
	say(t, client)
	if since := arrivalOn(t, server).Sub(quietFrom); since < 2*timing.MaxBlindSpell {
		t.Errorf("it is dated %v into the quiet spell", since)
	}
}

// The kernel gives the bytes the time of the end of the stream that joins them.
func TestOnePacketThatWaitsInAStalledProcessIsNotDatedByItsClientsClose(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	server.poller.mu.Lock()
	sent := say(t, client)
	time.Sleep(3 * timing.MaxBlindSpell)
	err := client.Close()
	server.poller.mu.Unlock()
	if late := arrivalOn(t, server).Sub(sent); err != nil || late > 2*timing.MaxBlindSpell {
		t.Errorf("it is dated %v after it was sent: %v", late, err)
	}
}

// Were the second read of one packet counted as another, the two later packets would pass for one.
func TestPacketThatTookTwoReadsHidesNoneThatIsJoinedInAStall(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	if _, err := client.Write([]byte("xy")); err != nil {
		t.Fatal(err)
	}
	if _, err := server.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	arrivalOn(t, server)

	server.poller.mu.Lock()
	first := say(t, client)
	time.Sleep(3 * timing.MaxBlindSpell)
	say(t, client)
	server.poller.mu.Unlock()
	if arrived := arrivalOn(t, server); arrived.After(first) {
		t.Errorf("they are dated %v after the first was sent", arrived.Sub(first))
	}
}

// A clock that is coarse, or simulated, may not have moved by the first poll.
func TestInputIsDatedByAPollInThePollersFirstInstant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &poller{began: time.Now()}
		d := &descriptor{poller: p}
		p.poll()
		time.Sleep(time.Second) // a stall
		d.notify(kernel.Input, p.polled.Load())
		p.poll()
		if d.beforeTaking(); time.Duration(d.unread.since) > time.Millisecond {
			t.Errorf("it is dated %v into the stall", time.Duration(d.unread.since))
		}
	})
}

// One connection always waits behind the one that is accepted. Longer sleeps would do as well.
func TestAQueueThatNeverEmptiesDatesAConnectionByWhenItJoined(t *testing.T) {
	_, server, dial, ln := pacedPair(t)
	turn := func() {
		time.Sleep(2 * timing.MaxBlindSpell)
		server.poller.refresh(0)
		dial()
		acceptPaced(t, ln)
	}
	dial()
	turn()
	before := time.Now()
	for range 3 {
		turn()
	}
	client := dial()
	first := say(t, client)
	turn()
	say(t, client)
	server.poller.refresh(0)
	if arrived := arrivalOn(t, acceptPaced(t, ln)); arrived.Before(before) || arrived.After(first) {
		t.Errorf("two packets are dated %v after the first was sent", arrived.Sub(first))
	}
}

// The sleeps make the stall. Longer ones would do as well.
func TestBytesAreNotDatedLongBeforeTheirConnectionWasOpened(t *testing.T) {
	const stall = 10 * timing.MaxBlindSpell
	_, server, dial, ln := pacedPair(t)

	server.poller.mu.Lock()
	stalled := time.Now()
	time.Sleep(stall)
	client := dial()
	first := say(t, client)
	time.Sleep(stall / 5)
	say(t, client)
	server.poller.mu.Unlock()

	if arrived := arrivalOn(t, acceptPaced(t, ln)); arrived.After(first) || !arrived.After(stalled) {
		t.Errorf("they are dated %v after the first was sent", arrived.Sub(first))
	}
}

func TestResetThatComesInAStallIsDatedByTheLastPollBeforeIt(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	open := time.Now()
	server.poller.hurry()

	server.poller.mu.Lock()
	_ = client.(*net.TCPConn).SetLinger(0)
	_ = client.Close()
	until(func() bool { _, reset := Ending(server); return reset })
	resetBy := time.Now()
	unpolled := LastSeenOpen(server)
	server.poller.mu.Unlock()

	server.poller.hurry()
	server.poller.hurry()
	for _, seen := range []time.Time{unpolled, LastSeenOpen(server)} {
		if seen.Before(open) || seen.After(resetBy) {
			t.Errorf("a reset that came within %v is dated at %v", resetBy.Sub(open), seen.Sub(open))
		}
	}
}

// No test may set the machine's clock, so this one gives the stamp that a clock would have made which was ahead, and has been put right.
func TestAStampFromAClockThatWasAheadDatesNoInputLate(t *testing.T) {
	client, server, _, _ := pacedPair(t)
	say(t, client)
	arrivalOn(t, server)
	server.CountPackets()

	server.poller.mu.Lock()
	defer server.poller.mu.Unlock()
	sent := say(t, client)
	time.Sleep(3 * timing.MaxBlindSpell)
	server.beforeTaking()
	n, _, _ := kernel.ReceiveStamped(server.fd, make([]byte, 100))
	server.packets.took(n, false)
	if arrived := server.dateOf(server.fd, sent.Round(0).Add(10*time.Second)); arrived.After(sent) {
		t.Errorf("it is dated %v after it was sent", arrived.Sub(sent))
	}
}
