package socket

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestPolledDatesNoInputFromBeforeItsSocketWasSeenEmpty(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	ln, err := Polled(tcp, Pacing{})
	check(err)
	defer ln.Close()
	client, err := net.Dial("tcp", ln.Addr().String())
	check(err)
	accepted, err := ln.Accept()
	check(err)
	defer accepted.Close()
	c, idle := accepted.(*polledConn), time.Now()
	for c.listener.epoch.Add(time.Duration(c.empty.Load())).Before(idle) {
		time.Sleep(lookEvery)
	}
	_, err = client.Write([]byte("a"))
	check(errors.Join(err, client.Close()))
	for !Readable(c) {
		time.Sleep(lookEvery)
	}
	came := time.Now()
	time.Sleep(10 * lookEvery)
	got, err := io.ReadAll(c)
	if check(err); string(got) != "a" || c.Arrived().Before(idle) || c.Arrived().After(came) {
		t.Errorf("%q is dated %v, and came between %v and %v", got, c.Arrived(), idle, came)
	}
}
