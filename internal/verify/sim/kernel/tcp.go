package kernel

import (
	"net/netip"
	"syscall"
	"time"
)

const (
	packetBytes = 1448
	// retransmitAfter is Linux's shortest timeout.
	retransmitAfter   = 200 * time.Millisecond
	serverBufferBytes = 128 << 10
)

// A socket is one end of a connection, or a listener's. It keeps all that was ever written to it,
// so a packet carries only offsets, and the other end reads from this one's stream.
type socket struct {
	peer     *socket   // nil for a listener's
	listener *Listener // nil for a client's
	fd       int
	from     netip.Addr // of the client, at the server's end
	closed   bool
	// wake is told of whatever may end a wait: input, room to write, or the end.
	wake func()

	// Its packets take delay. None arrives before nextArrival, which keeps them in order, and stands for their loss.
	delay       time.Duration
	nextArrival time.Time

	// The end of a stream counts as one byte in sent and acknowledged.
	stream                        []byte
	sent, acknowledged, windowEnd int
	writeClosed, awaitsRoom       bool
	lastSent, lastProgress        time.Time

	// These are offsets in the peer's stream.
	came, taken, offeredEnd int
	bufferBytes             int
	packets                 uint32
	lastCame, stamp         time.Time // the second by the host's wall clock

	ended, reset bool          // by the peer
	hungUpAt     time.Time     // when the first of those happened
	unreported   syscall.Errno // of the reset

	arrivals, reads, writes []Step
}

// A packet has the bytes of its sender's stream up to an offset.
type packet struct {
	to                            *socket
	arrives                       time.Time
	opens, ends, resets           bool
	upTo, acknowledged, windowEnd int
}

func (s *socket) unsentBytes() int { return max(0, len(s.stream)-s.sent) }

// streamEnd is what sent comes to once all has left.
func (s *socket) streamEnd() int { return len(s.stream) + count(s.writeClosed) }

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// push sends what the peer has room for.
func (s *socket) push() {
	for !s.reset && s.sent < s.streamEnd() && s.sent < s.windowEnd {
		if s.sent == s.acknowledged {
			s.lastProgress = time.Now()
		}
		if s.sent == len(s.stream) {
			s.sent++
		} else {
			s.sent, s.lastSent = min(s.sent+packetBytes, len(s.stream), s.windowEnd), time.Now()
		}
		s.transmit(packet{})
	}
}

// transmit sends a packet that says how far both streams have come.
func (s *socket) transmit(p packet) {
	if arrives := time.Now().Add(s.delay); arrives.After(s.nextArrival) {
		s.nextArrival = arrives
	}
	s.offeredEnd = s.taken + s.bufferBytes
	p.to, p.arrives, p.upTo, p.ends = s.peer, s.nextArrival, min(s.sent, len(s.stream)), s.sent > len(s.stream)
	p.acknowledged, p.windowEnd = s.came+count(s.ended), s.offeredEnd
	carry(p)
}

func (s *socket) receive(p packet) {
	switch {
	case s.reset, s.ended && s.acknowledged > len(s.stream): // it is over, so not even a reset is reported
	case p.resets:
		s.reset, s.unreported = true, syscall.ECONNRESET
		if s.ended && !s.writeClosed {
			s.unreported = syscall.EPIPE
		}
		s.noteHangUp()
		s.wakeUp()
	case p.opens && s.listener.socket.closed, s.closed && p.upTo > s.came:
		s.abort()
	case p.opens:
		s.listener.queue, s.lastSent = append(s.listener.queue, s), time.Now()
		s.listener.socket.wakeUp()
	default:
		s.receiveAcknowledgement(p)
		if p.upTo > s.came || p.ends && !s.ended {
			s.receiveInput(p)
		}
	}
}

func (s *socket) receiveAcknowledgement(p packet) {
	if p.acknowledged > s.acknowledged {
		s.acknowledged, s.lastProgress = p.acknowledged, time.Now()
	}
	s.windowEnd = p.windowEnd
	if s.push(); s.awaitsRoom && s.hasRoom() {
		s.awaitsRoom = false
		s.wakeUp()
	}
}

// hasRoom reports whether a writer that has had to wait would be woken.
func (s *socket) hasRoom() bool { return s.unsentBytes() < MaxUnsentBytes/2 }

// receiveInput always joins a packet to any that are unread, so that only the last one's stamp is left.
func (s *socket) receiveInput(p packet) {
	s.lastCame, s.stamp = time.Now(), time.Now()
	if s.listener != nil && s.listener.WallClock != nil {
		s.stamp = s.listener.WallClock()
	}
	if p.upTo > s.came {
		s.came, s.packets = p.upTo, s.packets+1
		s.note(&s.arrivals, s.came)
	}
	if s.ended = p.ends; s.ended {
		s.noteHangUp()
	}
	s.transmit(packet{})
	s.wakeUp()
}

func (s *socket) noteHangUp() {
	if s.hungUpAt.IsZero() {
		s.hungUpAt = time.Now()
	}
}

func (s *socket) wakeUp() {
	if s.wake != nil {
		s.wake()
	}
}

// peek returns the unread input, or the error of a read. Input that came before a reset can still be read.
func (s *socket) peek() ([]byte, syscall.Errno) {
	switch {
	case s.taken < s.came || s.ended:
		return s.peer.stream[s.taken:s.came], 0
	case s.reset:
		return nil, s.takeError()
	}
	return nil, syscall.EAGAIN
}

func (s *socket) read(p []byte) (int, syscall.Errno) {
	input, errno := s.peek()
	n := copy(p, input)
	if n == 0 {
		return 0, errno
	}
	s.taken += n
	if s.note(&s.reads, s.taken); !s.reset && s.offeredEnd-s.came < s.bufferBytes/2 {
		s.transmit(packet{}) // the window opens
	}
	return n, 0
}

func (s *socket) takeError() (errno syscall.Errno) {
	errno, s.unreported = s.unreported, 0
	return errno
}

func (s *socket) closeWrite() {
	s.writeClosed = true
	s.push()
}

func (s *socket) close() {
	switch s.closed, s.wake = true, nil; {
	case s.peer == nil:
		for _, waiting := range s.listener.queue {
			waiting.abort()
		}
	case s.taken < s.came:
		s.abort()
	default:
		s.closeWrite()
	}
}

// abort resets the connection.
func (s *socket) abort() {
	if !s.reset {
		s.reset = true
		s.transmit(packet{resets: true})
	}
}
