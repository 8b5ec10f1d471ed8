package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

type receiverFunc func(from string, frame []byte)

func (f receiverFunc) Receive(from string, frame []byte) { f(from, frame) }
func (receiverFunc) Lost(string)                         {}

// BenchmarkCalls has callers that each send a frame and wait for a short answer.
// The CPU time is that of both ends.
func BenchmarkCalls(b *testing.B) {
	for _, security := range []*tls.Config{nil, newSecurity(b)} {
		for _, load := range []struct{ callers, bytes int }{{1, 200}, {16, 200}, {256, 200}, {16, 15 << 10}} {
			b.Run(fmt.Sprintf("TLS=%v/callers=%d/bytes=%d", security != nil, load.callers, load.bytes), func(b *testing.B) {
				benchmarkCalls(b, security, load.callers, load.bytes)
			})
		}
	}
}

func benchmarkCalls(b *testing.B, security *tls.Config, callers, frameBytes int) {
	open := func() *TCP {
		listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		t := NewTCP(listener, Config{Address: listener.Addr().String(), TLS: fixed(security)})
		b.Cleanup(func() { _ = t.Close() })
		return t
	}
	client, server, answered := open(), open(), make([]chan struct{}, callers)
	for i := range answered {
		answered[i] = make(chan struct{}, 1)
	}
	server.Listen(receiverFunc(func(from string, frame []byte) { server.Send(from, Query, frame[:2]) }))
	client.Listen(receiverFunc(func(_ string, frame []byte) { answered[binary.BigEndian.Uint16(frame)] <- struct{}{} }))

	var calls atomic.Int64
	var running sync.WaitGroup
	before := cpuTime(b)
	b.ResetTimer()
	for i := range callers {
		running.Go(func() {
			frame := make([]byte, frameBytes)
			binary.BigEndian.PutUint16(frame, uint16(i))
			for calls.Add(1) <= int64(b.N) && client.Send(server.config.Address, Query, frame) {
				<-answered[i]
			}
		})
	}
	running.Wait()
	b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
