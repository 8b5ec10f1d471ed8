package transfer_test

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/adminapi"
)

// cork has what is written next leave in one segment with the end of the stream.
func (p pending) cork() pending {
	raw, err := p.SyscallConn()
	must(p.t, err)
	must(p.t, raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, 1) }))
	must(p.t, err)
	return p
}

// The table of routes is the server's own, so a new one is tested too.
func TestNoRouteBeginsAChangeOnceItsClientHasGone(t *testing.T) {
	s, tested := newSite(t, nodetest.Options{}), 0
	token := decode[adminapi.IssuedToken](t, s.want("", "-", "POST", "/v1/admin/tokens", `{"holder": "planners", "read": [""]}`))
	for _, pattern := range s.server.Admin.Patterns() {
		if strings.HasPrefix(pattern, "GET ") {
			continue
		}
		request := s.connect().cork().start(strings.NewReplacer("{id}", token.ID, "{number}", "0").Replace(pattern), "", 0)
		must(t, request.CloseWrite()) // which is hanging up, and yet shows when the node is done
		want := "^503 .*(connection was closed|held up)"
		if tested++; pattern == "DELETE /v1/admin/tokens/{id}" {
			want = "^204" // the safe side
		}
		if got := request.answer(); !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("%s got %s", pattern, got)
		}
	}
	equal(t, "most routes were found", tested >= 30, true)
}
