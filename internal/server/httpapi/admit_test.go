package httpapi_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/httpapi"
)

// smallNode has 32 MiB for large bodies, and 64 MiB for the rest.
var smallNode = admission.Config{MemoryBytes: 256 << 20}

func putHead(session string, bytes int) string {
	return head("PUT /s/"+session+"/v1/shards/a", fmt.Sprint("Content-Length: ", bytes))
}

// start sends text on a new connection, and does not wait for the server to take it.
func start(t *testing.T, dial func(string) net.Conn, text string) net.Conn {
	c := dial("")
	t.Cleanup(func() { _ = c.Close() })
	go func() { _, _ = io.WriteString(c, text) }()
	return c
}

func TestOneSessionsSlowUploadsLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{Gateway: newStub(), Admission: smallNode})
		for range 1200 {
			start(t, dial, putHead("hog", readgate.MaxShardBytes)+"x")
		}
		synctest.Wait()
		began := time.Now()
		for _, size := range []int{100, 60 << 10, readgate.MaxShardBytes} {
			answerOn(t, start(t, dial, putHead("other", size)+strings.Repeat("x", size))).ok()
		}
		equal(t, "wait", time.Since(began), 0)
	})
}

func TestClientsThatHaveStoppedGiveUpTheirMemory(t *testing.T) {
	for name, request := range map[string]func(session string) string{
		"uploads": func(s string) string { return putHead(s, readgate.MaxShardBytes) + strings.Repeat("x", 100<<10) },
		"answers": func(s string) string { return head("GET /s/" + s + "/v1/shards/a") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newStub()
				g.content = make([]byte, readgate.MaxShardBytes)
				dial := servePipes(t, httpapi.Config{Gateway: g, Admission: smallNode})
				for i := range 8 {
					start(t, dial, request(fmt.Sprint(i)))
				}
				synctest.Wait()
				began := time.Now()
				answerOn(t, start(t, dial, putHead("other", len(g.content))+string(g.content))).ok()
				equal(t, "wait", time.Since(began), time.Second)
			})
		})
	}
}

func TestLargeUploadsTakeTurnsAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newStub()
		g.hold = make(chan struct{})
		dial := servePipes(t, httpapi.Config{Gateway: g, Admission: smallNode})
		body := strings.Repeat("x", readgate.MaxShardBytes)
		var conns []net.Conn
		for i := range 20 {
			conns = append(conns, start(t, dial, putHead(fmt.Sprint(i), len(body))+body))
		}
		synctest.Wait()
		equal(t, "bodies in memory", len(g.commits), 8)
		close(g.hold)
		answers := make(chan answer)
		for _, c := range conns {
			go func() { answers <- answerOn(t, c) }()
		}
		for range conns {
			(<-answers).ok()
		}
	})
}
