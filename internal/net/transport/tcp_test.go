package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/cli/credentials"
	"readgate/internal/net/wire"
)

// A recorder is a Receiver that passes on what it is told.
type recorder struct {
	frames chan arrival
	lost   chan string
}

type arrival struct {
	from  string
	frame []byte
}

func (r *recorder) Receive(from string, frame []byte) { r.frames <- arrival{from, Keep(frame)} }

func (r *recorder) Lost(peer string) {
	select {
	case r.lost <- peer:
	default:
	}
}

type peer struct {
	*TCP
	*recorder
}

func start(t testing.TB, listener net.Listener, config Config) peer {
	p := peer{NewTCP(listener, config), &recorder{make(chan arrival, 1<<12), make(chan string, 16)}}
	p.Listen(p.recorder)
	t.Cleanup(func() { _ = p.Close() })
	return p
}

func startOnLoopback(t testing.TB, clusterID string, security *tls.Config) peer {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return start(t, listener, Config{ClusterID: clusterID, Address: listener.Addr().String(), TLS: fixed(security)})
}

func fixed(security *tls.Config) func() *tls.Config {
	if security == nil {
		return nil
	}
	return func() *tls.Config { return security }
}

func newSecurity(t testing.TB) *tls.Config {
	t.Helper()
	authorityPEM, err1 := credentials.NewAuthority("blue", 0)
	authority, err2 := credentials.ParseAuthority(authorityPEM)
	identityPEM, err3 := authority.Issue(0)
	identity, err4 := credentials.ParseIdentity(identityPEM)
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		t.Fatal(err)
	}
	return identity.TLS
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	for name, security := range map[string]*tls.Config{"plain": nil, "TLS": newSecurity(t)} {
		t.Run(name, func(t *testing.T) {
			a, b := startOnLoopback(t, "blue", security), startOnLoopback(t, "blue", security)
			sizes := []int{0, 1, 100, bufferBytes - headerBytes - 3, 7, bufferBytes, 3 << 20, 2}
			for i, size := range sizes {
				if !a.Send(b.config.Address, Bulk, bytes.Repeat([]byte{byte(i)}, size)) {
					t.Fatalf("frame %d was refused", i)
				}
			}
			for i, size := range sizes {
				if got := <-b.frames; got.from != a.config.Address || !bytes.Equal(got.frame, bytes.Repeat([]byte{byte(i)}, size)) {
					t.Fatalf("frame %d came from %s with %d bytes", i, got.from, len(got.frame))
				}
			}
			if err := b.Close(); err != nil {
				t.Fatal(err)
			}
			if lost := <-a.recorder.lost; lost != b.config.Address {
				t.Errorf("lost %s", lost)
			}
		})
	}
}

func TestStrangersNeverExchangeAFrame(t *testing.T) {
	ours := newSecurity(t)
	anonymous, foreign := ours.Clone(), ours.Clone()
	anonymous.Certificates, foreign.Certificates = nil, newSecurity(t).Certificates
	for name, c := range map[string]struct {
		clusterID        string
		sender, receiver *tls.Config
	}{
		"another cluster":                 {"red", nil, nil},
		"a sender without TLS":            {"blue", nil, ours},
		"a receiver without TLS":          {"blue", ours, nil},
		"a sender without a certificate":  {"blue", anonymous, ours},
		"a sender of another authority":   {"blue", foreign, ours},
		"a receiver of another authority": {"blue", ours, foreign},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startOnLoopback(t, c.clusterID, c.sender), startOnLoopback(t, "blue", c.receiver)
			a.Send(b.config.Address, Control, []byte("hello"))
			select {
			case <-a.recorder.lost:
			case <-b.frames:
				t.Error("the frame arrived")
			}
		})
	}
}

func TestAnotherWireVersionIsNamed(t *testing.T) {
	ours, theirs := hello{magic: helloMagic, version: WireVersion}, hello{magic: helloMagic, version: WireVersion + 1}
	if err := ours.check(&theirs, WireVersion); !errors.Is(err, errStranger) || !strings.Contains(err.Error(), fmt.Sprint("wire format ", WireVersion+1)) {
		t.Errorf("error %v", err)
	}
	if err := ours.check(&theirs, WireVersion+1); err != nil {
		t.Errorf("a node that speaks the version of a later build's hello refuses it: %v", err)
	}
	if err := ours.check(&hello{magic: helloMagic, version: OldestHello}, WireVersion); err != nil {
		t.Errorf("the hello of the build before got %v", err)
	}
	if err := ours.check(&hello{magic: helloMagic, version: OldestHello - 1}, WireVersion); !errors.Is(err, errStranger) {
		t.Errorf("an earlier hello got %v", err)
	}
}

// A switchboard joins networks with pipes, so that tests of timing run on
// synctest's clock.
type switchboard struct {
	t         *testing.T
	listeners sync.Map
	blackHole atomic.Bool
	hanging   atomic.Int32 // dials into the black hole
	// backingOff holds the ends that have lost bytes. They deliver nothing afterwards.
	backingOff sync.Map
}

type pipeListener struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	close(l.closed)
	return nil
}

func (s *switchboard) start(address string) peer {
	l := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	s.listeners.Store(address, l)
	return start(s.t, l, Config{Address: address, Dial: s.dial, BackingOff: s.isBackingOff})
}

// connected starts two peers, of which a has dialled b.
func (s *switchboard) connected() (a, b peer) {
	a, b = s.start("a"), s.start("b")
	a.Send("b", Control, nil)
	<-b.frames
	return a, b
}

func (s *switchboard) isBackingOff(end net.Conn) bool {
	_, ok := s.backingOff.Load(end)
	return ok
}

func (s *switchboard) dial(ctx context.Context, _, address string) (net.Conn, error) {
	if s.blackHole.Load() {
		s.hanging.Add(1)
		defer s.hanging.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	v, _ := s.listeners.Load(address)
	l, ok := v.(*pipeListener)
	if !ok {
		return nil, syscall.ECONNREFUSED
	}
	near, nearRelay := net.Pipe()
	far, farRelay := net.Pipe()
	go s.relay(farRelay, nearRelay, near)
	go s.relay(nearRelay, farRelay, far)
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, errors.Join(syscall.ECONNREFUSED, near.Close(), far.Close())
	}
}

func (s *switchboard) relay(to io.WriteCloser, from io.Reader, sender net.Conn) {
	buf := make([]byte, 2*bufferBytes)
	for {
		n, err := from.Read(buf)
		if err != nil {
			_ = to.Close()
			return
		}
		if s.blackHole.Load() {
			s.backingOff.Store(sender, true)
		} else if !s.isBackingOff(sender) {
			_, _ = to.Write(buf[:n])
		}
	}
}

// pester sends a frame every millisecond for d.
func pester(from peer, to string, d time.Duration) {
	for range d / time.Millisecond {
		from.Send(to, Control, nil)
		time.Sleep(time.Millisecond)
	}
	synctest.Wait()
}

func TestARestartedPeerIsSoonReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &switchboard{t: t}
		a := s.start("a")
		pester(a, "b", 3*time.Second+time.Millisecond)
		if a.Send("b", Control, nil) {
			t.Error("a frame was taken for a peer that is down")
		}
		b := s.start("b")
		if pester(a, "b", 50*time.Millisecond); len(b.frames) == 0 {
			t.Error("nothing arrived within 50 ms")
		}
	})
}

func TestAnOldFailureCostsNoFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &switchboard{t: t}
		a := s.start("a")
		pester(a, "b", time.Second)
		time.Sleep(time.Second)
		b := s.start("b")
		a.Send("b", Control, nil)
		if synctest.Wait(); len(b.frames) != 1 {
			t.Error("the first frame was dropped")
		}
	})
}

func TestABlackHoleIsGivenUpAndAPeerThatDialsIsAnsweredAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &switchboard{t: t}
		a, b := s.connected()
		if time.Sleep(time.Minute); len(a.recorder.lost) > 0 {
			t.Fatal("an idle connection was given up")
		}
		s.blackHole.Store(true)
		if pester(a, "b", silenceTimeout+time.Millisecond); len(a.recorder.lost) == 0 {
			t.Fatal("a silent connection was kept")
		}
		pester(a, "b", 2500*time.Millisecond)
		s.blackHole.Store(false)
		b.Send("a", Query, nil)
		<-a.frames
		a.Send("b", Control, nil)
		if synctest.Wait(); len(b.frames) != 1 {
			t.Error("the answer did not arrive")
		}
	})
}

func TestAPathThatComesBackIsSoonUsedAgain(t *testing.T) {
	for _, cut := range []time.Duration{310 * time.Millisecond, 1450 * time.Millisecond, 3210 * time.Millisecond} {
		for _, fromDialler := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				s := &switchboard{t: t}
				from, to := s.connected()
				name := "b"
				if !fromDialler {
					from, to, name = to, from, "a"
				}
				s.blackHole.Store(true)
				if pester(from, name, cut); s.hanging.Load() > 2*2 {
					t.Errorf("two ends have %d dials open", s.hanging.Load())
				}
				s.blackHole.Store(false)
				if pester(from, name, knockInterval); len(to.frames) == 0 {
					t.Errorf("nothing arrived after a cut of %v; from the dialler: %v", cut, fromDialler)
				}
			})
		}
	}
}

func TestAConnectionThatRecoversByItselfIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &switchboard{t: t}
		a, b := s.connected()
		s.blackHole.Store(true)
		pester(a, "b", 250*time.Millisecond)
		s.blackHole.Store(false)
		s.backingOff.Clear()
		if time.Sleep(time.Minute); len(a.recorder.lost)+len(b.recorder.lost) > 0 {
			t.Error("it was replaced")
		}
	})
}

func TestAFullLaneRefusesFramesAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &switchboard{t: t}
		a, b := s.start("a"), s.start("b")
		s.blackHole.Store(true) // Bulk's dial hangs, so its queue fills.
		frame, taken := make([]byte, 1<<20), 0
		for a.Send("b", Bulk, frame) {
			taken += len(frame)
		}
		synctest.Wait()
		s.blackHole.Store(false)
		a.Send("b", Control, []byte("urgent"))
		if got := <-b.frames; taken > maxQueueBytes || string(got.frame) != "urgent" {
			t.Errorf("the queue took %d bytes, and a frame of %d came first", taken, len(got.frame))
		}
	})
}

type writeCounter struct {
	bytes.Buffer
	writes int
}

func (w *writeCounter) Write(p []byte) (int, error) {
	w.writes++
	return w.Buffer.Write(p)
}

func TestQueuedFramesShareAWriteAndAnyFlippedBitIsCaught(t *testing.T) {
	f, out := framing{checksums: true}, new(writeCounter)
	if err := f.write(bufio.NewWriter(out), []byte("one"), []byte("two")); err != nil || out.writes != 1 {
		t.Fatalf("%d writes, error %v", out.writes, err)
	}
	for bit := range 8 * (headerBytes + len("one")) {
		stream := bytes.Clone(out.Bytes())
		stream[bit/8] ^= 1 << (bit % 8)
		if frame, err := f.read(bufio.NewReader(bytes.NewReader(stream)), maxHelloBytes); err == nil {
			t.Errorf("with bit %d flipped, read %q", bit, frame)
		}
	}
}

func FuzzGreeting(f *testing.F) {
	var seed bytes.Buffer
	ours := hello{helloMagic, WireVersion, "blue", "a", Bulk}
	if err := (framing{}).write(bufio.NewWriter(&seed), wire.Marshal(&ours)); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		var theirs hello
		frame, err := framing{}.read(bufio.NewReader(bytes.NewReader(stream)), maxHelloBytes)
		if err == nil && wire.Unmarshal(frame, &theirs) == nil && ours.check(&theirs, 0) == nil && (theirs.clusterID != "blue" || theirs.lane > Bulk) {
			t.Errorf("admitted %+v", theirs)
		}
	})
}

func TestPaceHoldsOnlyQueriesThatFollowClosely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &switchboard{t: t}
		a, b := s.start("a"), s.start("b")
		a.Pace(time.Millisecond)
		send := func(lane Lane, arrived int) {
			t.Helper()
			a.Send("b", lane, nil)
			if synctest.Wait(); len(b.frames) != arrived {
				t.Fatalf("%d frames have arrived, want %d", len(b.frames), arrived)
			}
		}
		send(Query, 1)
		send(Query, 1)
		send(Control, 2)
		send(Control, 3)
		time.Sleep(time.Millisecond)
		synctest.Wait()
		send(Query, 4)
		began := time.Now()
		if <-a.Flush("b", Query); time.Since(began) != 0 {
			t.Error("Flush waited for the gap")
		}
	})
}

func TestFramesThatCanWaitShareThePacketOfOneThatCannot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := (&switchboard{t: t}).connected()
		expect := func(arrived int) {
			t.Helper()
			if synctest.Wait(); len(b.frames) != arrived {
				t.Fatalf("%d frames have arrived, want %d", len(b.frames), arrived)
			}
		}
		a.SendWith("b", Control, []byte{1}, Whenever)
		expect(0)
		a.SendWith("b", Control, []byte{1}, Now)
		if expect(2); a.Traffic()[1].Writes.Load() != 1 {
			t.Errorf("they took %d writes", a.Traffic()[1].Writes.Load())
		}
		a.SendWith("b", Control, nil, Whenever)
		a.SendWith("b", Control, nil, Soon)
		expect(2)
		time.Sleep(Soon.wait())
		expect(4)
		time.Sleep(time.Second)
		a.SendWith("b", Control, nil, Whenever) // on an idle lane there is nothing to wait for
		expect(5)
	})
}

func TestASenderNeverWaitsForAFullSocket(t *testing.T) {
	for name, security := range map[string]*tls.Config{"plain": nil, "TLS": newSecurity(t)} {
		t.Run(name, func(t *testing.T) {
			a, b := startOnLoopback(t, "blue", security), startOnLoopback(t, "blue", security)
			a.Send(b.config.Address, Control, nil)
			<-b.frames
			// Nobody takes frames from b yet, so it stops reading once its channel is full.
			frames := cap(b.frames) + 3000
			frame := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1+i/cap(b.frames)*10_000) }
			for i := range frames {
				sent := frame(i)
				if !a.SendWith(b.config.Address, Control, sent, Haste(1+i%3)) {
					t.Fatalf("frame %d was refused", i)
				}
				clear(sent) // the link has its own copy
			}
			for i := range frames {
				if got := <-b.frames; !bytes.Equal(got.frame, frame(i)) {
					t.Fatalf("frame %d came with %d bytes", i, len(got.frame))
				}
			}
		})
	}
}

func TestOnlyAConnectionWithFramesInOneDirectionHasBeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := (&switchboard{t: t}).connected()
		beats := func(during func()) int64 {
			before := a.Traffic()[0].Frames.Load() + b.Traffic()[0].Frames.Load()
			for range 100 {
				during()
				time.Sleep(100 * time.Millisecond)
			}
			return a.Traffic()[0].Frames.Load() + b.Traffic()[0].Frames.Load() - before
		}
		oneWay := beats(func() { a.Send("b", Control, []byte{1}) })
		time.Sleep(time.Second)
		busy := beats(func() { a.Send("b", Control, []byte{1}); b.Send("a", Control, []byte{1}) })
		time.Sleep(time.Second)
		if idle := beats(func() {}); idle != 0 || busy != 0 || oneWay < 10 || oneWay > 21 || len(a.recorder.lost) > 0 {
			t.Errorf("beats in 10 s: %d idle, %d busy, %d one way; %d losses", idle, busy, oneWay, len(a.recorder.lost))
		}
	})
}

func TestAQuietLaneIsReadThoughNothingWakesItsReader(t *testing.T) {
	for name, security := range map[string]*tls.Config{"plain": nil, "TLS": newSecurity(t)} {
		t.Run(name, func(t *testing.T) {
			a, b := startOnLoopback(t, "blue", security), startOnLoopback(t, "blue", security)
			for i := range byte(4) {
				a.SendWith(b.config.Address, Quiet, []byte{i}, Now)
				if got := <-b.frames; !bytes.Equal(got.frame, []byte{i}) {
					t.Fatalf("frame %d came as %v", i, got.frame)
				}
				time.Sleep(2 * QuietFor)
			}
			if len(b.recorder.lost) > 0 {
				t.Error("the connection was lost")
			}
		})
	}
}
