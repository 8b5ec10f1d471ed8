package httpapi_test

import (
	"bufio"
	"io"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"readgate/internal/verify/knownbug"
)

// To the node, an answer that comes late is like one whose acknowledgement does.
func TestAnswerThatIsAcknowledgedLatePermitsAWrite(t *testing.T) {
	s, g := serveWatched(t)
	var w *wire
	shards := s.drops(g, 1, func(shards string) {
		w = s.dial("")
		w.deafen()
		w.say(head("GET " + shards + "/budget"))
	})
	raw, err := w.SyscallConn()
	equal(t, "the error of the socket", err, nil)
	equal(t, "the error of control", raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) }), nil)
	equal(t, "the error of the filter", err, nil)
	resp, err := http.ReadResponse(bufio.NewReader(w), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	_, err = io.ReadAll(resp.Body)
	equal(t, "the error of the body", err, nil)
	got := s.do("PUT", shards+"/budget", "seen").status
	knownbug.Open(t, "late-ack-takes-back", got == http.StatusOK, "the write got %d", got)
}
