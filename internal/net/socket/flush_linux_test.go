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
			ln, err := Paced(plain, Pacing{Pause: func() time.Duration { return 0 }, Ready: func([]any) {}})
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
