package httpapi_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

func (a answer) wantOverrun() {
	a.t.Helper()
	if a.status != http.StatusBadRequest || !strings.Contains(a.body, "goes on after its stated end") || !a.closes {
		a.t.Fatalf("got %d %s, closing: %t; want the refusal of a body that goes on", a.status, a.body, a.closes)
	}
}

func TestAWriteThatGoesOnAfterItsStatedEndIsRefused(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.do("PUT", "/s/a/v1/shards/plan", "whole").ok()
	short := func(line, body, rest string, headers ...string) string {
		return head(line, append(headers, fmt.Sprint("Content-Length: ", len(body)))...) + body + rest
	}
	for _, request := range []string{
		short(putPlan, "travel: 9", "0000"),
		short(putPlan, "travel: 9", "0000", "Connection: close"),
		short(putPlan, "one", "\r\ntwo"),
		short(putPlan, "", "all of it"),
		short("POST /s/a/v1/shards/plan", "travel: 9", "0000"),
		short("PATCH /s/a/v1/shards/plan", "9", "0000", "Content-Type: application/merge-patch+json"),
		short("POST /s/a/v1/commits", `{"writes": [{"shard": "plan", "content": "cut"}]}`, ", 2"),
		short("PUT "+s.as("a", "none").presign("PUT", "/team/plan"), "travel: 9", "0000"),
		streamOf("travel: 9") + "0\r\n\r\n4\r\n0000\r\n0\r\n\r\n",
		streamOf("travel: 9") + "0\r\n\r\n0\r\n\r\n4\r\n0000\r\n0\r\n\r\n",
	} {
		w := s.dial(strings.Replace(request, "Host: localhost", "Host: "+s.addr, 1))
		w.answer().wantOverrun()
		_ = w.Close()
	}
	call := toolCall(1, "write", `{"shard": "plan", "content": "cut"}`)
	equal(t, "the status of a cut call", s.dial(short("POST /s/a/mcp", call[:len(call)-1], "}")).answer().status, http.StatusBadRequest)
	equal(t, "the content", s.do("GET", "/s/b/v1/shards/plan", "").ok().body, "whole")
	s.do("GET", "/s/b/v1/shards/team/plan", "").want(http.StatusNotFound, api.NotFound)
}

func TestOnlyWhatCannotBeginARequestRefusesTheWriteAhead(t *testing.T) {
	plain := serve(t, httpapi.Config{Gateway: newStub()})
	_, secure := serveTLS(t, newStub())
	bodies := []string{"fly"}
	if runtime.GOOS == "linux" {
		bodies = append(bodies, strings.Repeat("x", 20_000)) // what follows it is still in the socket
	}
	for _, dial := range []func() net.Conn{func() net.Conn { return plain.dial("") }, func() net.Conn { return secure() }} {
		send := func(text string) answer {
			c := dial()
			defer c.Close()
			_, err := io.WriteString(c, text)
			equal(t, "the error of sending", err, nil)
			return answerOn(t, c)
		}
		for _, body := range bodies {
			send(put(bobsPlan, body) + "ing").wantOverrun()
			for _, behind := range []string{"", "\r\n", "G", "\r\nPUT /s/bo", head("GET " + bobsBudget)} {
				send(put(bobsPlan, body) + behind).ok()
			}
		}
		send(streamOf("fly") + "0\r\n\r\n0\r\n\r\n").ok()
	}
}

func TestAWriteWhoseRestComesLateIsNotCutShort(t *testing.T) {
	for name, c := range map[string]struct{ start, rest string }{
		"a short length": {withBody("PUT "+bobsPlan, "travel: 9"), "0000"},
		"an empty chunk": {head("PUT "+bobsPlan, asAdmin, "Transfer-Encoding: chunked") + "9\r\ntravel: 9\r\n0\r\n\r\n", "4\r\n0000\r\n0\r\n\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			withOneNode(t, func(t *testing.T, n *pipedNode) {
				n.do("PUT "+bobsPlan, "whole", asAdmin).ok()
				together := n.dial(c.start + c.rest)
				defer together.Close()
				answerOn(t, together).wantOverrun()
			})
			withOneNode(t, func(t *testing.T, n *pipedNode) {
				n.do("PUT "+bobsPlan, "whole", asAdmin).ok()
				apart := n.dial(c.start)
				defer apart.Close()
				time.Sleep(time.Millisecond)
				go fmt.Fprint(apart, c.rest)
				status := answerOn(t, apart).status
				got := n.do("GET "+bobsPlan, "", asAdmin).ok().body
				knownbug.Open(t, "short-length-cuts-shard", got != "travel: 9", "the write got %d, and the shard holds %q", status, got)
			})
		})
	}
}

func TestAStreamIsNotCommittedInTheMomentAfterItsLastChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newStub()
		stream := start(t, servePipes(t, httpapi.Config{Gateway: g}), streamOf("travel: 9")+lastChunk)
		time.Sleep(4 * time.Millisecond) // in which a socket would show what follows an empty piece
		synctest.Wait()
		equal(t, "the commits", len(g.commits), 0)
		answerOn(t, stream).ok()
	})
}
