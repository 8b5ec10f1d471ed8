package socket

import (
	"net"
	"testing"
	"time"
)

func TestFlushAwaitsTheConnectionsThatHadComeAndNoLaterOnes(t *testing.T) {
	for name, closing := range map[string]bool{"listening": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			plain, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			ln, err := Paced(plain, Pacing{Pause: func() time.Duration { return 0 }, Ready: func([]any, time.Time) {}})
			if err != nil {
				t.Fatal(err)
			}
			defer ln.Close()
			l := ln.(*pacedListener)
			keep := func(c net.Conn, err error) {
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = c.Close() })
			}
			dial := func() {
				had := l.come()
				for keep(net.Dial("tcp", ln.Addr().String())); l.come() == had; {
					time.Sleep(time.Millisecond)
				}
			}
			dial()
			dial()
			flushed := make(chan struct{})
			go func(come uint64) {
				defer close(flushed)
				l.flushTo(come)
			}(l.come())
			dial()
			dial()
			if closing {
				_ = ln.Close()
			}
			for range 2 {
				keep(ln.Accept())
				select {
				case <-flushed:
					t.Fatal("it returned before the connections had been seen to")
				case <-time.After(20 * time.Millisecond):
				}
			}
			keep(ln.Accept())
			<-flushed
		})
	}
}

func TestListenerIsBehindUntilItsEarlierConnectionsHaveBeenDealtWith(t *testing.T) {
	_, server, dial, ln := pacedPair(t)
	paced := ln.(Listener)
	say(t, dial())
	server.poller.hurry()
	came := time.Now()
	if !paced.Behind(came) || paced.Behind(server.poller.began) {
		t.Error("a connection that waits is not dated between the poller's start and now")
	}
	acceptPaced(t, ln)
	if !paced.Behind(came) {
		t.Error("a connection counts as parked as soon as it is accepted")
	}
	go ln.Accept() //nolint:errcheck // it waits until the listener is closed
	if paced.Flush(); paced.Behind(came) {
		t.Error("it is behind after a flush")
	}
}
