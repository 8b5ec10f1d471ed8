package transport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Both orders of the two addresses are tried, since that decides which of two connections is used.
func TestAnAddressBelongsToTheProcessThatAnswersThere(t *testing.T) {
	for _, address := range []string{"a", "z"} {
		for _, first := range []string{"former", "present"} {
			t.Run(address+", and the "+first+" one dials first", func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := &switchboard{t: t}
					other, former, present := s.start("m"), s.start(address), s.start(address)
					pester(map[string]peer{"former": former, "present": present}[first], "m", time.Millisecond)
					for range 50 {
						pester(former, "m", 50*time.Millisecond)
						pester(present, "m", time.Millisecond)
					}
					for range 50 {
						pester(former, "m", 50*time.Millisecond)
						other.Send(address, Control, nil)
					}
					if synctest.Wait(); len(present.frames) != 50 || len(former.frames) != 0 {
						t.Errorf("of 50 frames the present host got %d, and the former %d", len(present.frames), len(former.frames))
					}
				})
			})
		}
	}
}

// A doorman bars every key once it has a reason, and keeps the last reason that it was given.
type doorman struct{ reason, told atomic.Value }

func (d *doorman) Bars(Key) string {
	reason, _ := d.reason.Load().(string)
	return reason
}

func (d *doorman) Barred(reason string) { d.told.Store(reason) }

func TestABarredKeyLosesItsConnectionsAndIsToldWhy(t *testing.T) {
	security := newSecurity(t)
	synctest.Test(t, func(t *testing.T) {
		s := &switchboard{t: t}
		start := func(address string, guard Guard) peer {
			l := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
			s.listeners.Store(address, l)
			identify := func(*x509.Certificate) Key { return Key{Host: 1} }
			p := peer{NewTCP(l, Config{Address: address, Dial: s.dial, BackingOff: s.isBackingOff, TLS: fixed(security), Identify: identify}), &recorder{frames: make(chan arrival, 1<<14)}}
			p.SetGuard(guard)
			p.Listen(p.recorder)
			t.Cleanup(func() { _ = p.Close() })
			return p
		}
		var strict, barred doorman
		a, b := start("a", &strict), start("b", &barred)
		b.Send("a", Query, nil)
		<-a.frames
		strict.reason.Store("it was removed")
		time.Sleep(2 * knockInterval)
		for range 30 {
			a.Send("b", Bulk, nil)
			b.Send("a", Query, nil)
			time.Sleep(100 * time.Millisecond)
		}
		if synctest.Wait(); len(a.frames)+len(b.frames) > 0 || barred.told.Load() != "it was removed" || strict.told.Load() != nil {
			t.Errorf("%d frames passed, and the two ends were told %v and %v", len(a.frames)+len(b.frames), strict.told.Load(), barred.told.Load())
		}
	})
}

func TestAConnectionEndsWithTheTrustInItsAuthority(t *testing.T) {
	security := newSecurity(t)
	synctest.Test(t, func(t *testing.T) {
		s, lapsed := &switchboard{t: t}, new(atomic.Bool)
		startAt := func(address string, admits func(*tls.ConnectionState) bool) peer {
			l := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
			s.listeners.Store(address, l)
			return start(t, l, Config{Address: address, Dial: s.dial, BackingOff: s.isBackingOff, TLS: fixed(security), Admits: admits})
		}
		a, b := startAt("a", func(*tls.ConnectionState) bool { return !lapsed.Load() }), startAt("b", nil)
		b.Send("a", Query, nil)
		<-a.frames
		lapsed.Store(true)
		time.Sleep(2 * knockInterval)
		pester(b, "a", 100*time.Millisecond)
		if synctest.Wait(); len(a.frames) > 0 {
			t.Errorf("%d frames passed", len(a.frames))
		}
	})
}
