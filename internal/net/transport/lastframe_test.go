package transport

import (
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"time"
)

func TestAPeersLastFrameIsReadThoughAWriteToItHasFailed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other kernels may drop what is unread at a reset")
	}
	for name, security := range map[string]*tls.Config{"plain": nil, "TLS": newSecurity(t)} {
		t.Run(name, func(t *testing.T) {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			leaving, to := startOnLoopback(t, "blue", security), listener.Addr().String()
			busy := NewTCP(listener, Config{ClusterID: "blue", Address: to, TLS: fixed(security)})
			heard := &heldRecorder{recorder{make(chan arrival, 2), make(chan string, 16)}, make(chan struct{})}
			busy.Listen(heard)
			t.Cleanup(func() { _ = busy.Close() })
			send := func(from *TCP, to, frame string) {
				from.Send(to, Control, []byte(frame))
				if flushed := from.Flush(to, Control); flushed != nil {
					<-flushed
				}
			}
			send(leaving.TCP, to, "first")
			<-heard.frames
			send(leaving.TCP, to, "last")
			_ = leaving.Close()
			for range 5 { // the first is answered by a reset, and the next fails
				send(busy, leaving.config.Address, "too late")
				time.Sleep(20 * time.Millisecond)
			}
			close(heard.goOn)
			select {
			case <-heard.frames:
			case <-time.After(20 * time.Second):
				t.Error("the last frame was lost")
			}
		})
	}
}

// A heldRecorder does not return from a frame until it may go on.
type heldRecorder struct {
	recorder
	goOn chan struct{}
}

func (r *heldRecorder) Receive(from string, frame []byte) {
	r.recorder.Receive(from, frame)
	<-r.goOn
}
