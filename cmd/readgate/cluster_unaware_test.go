package main

import (
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"readgate/internal/net/transport"
	"readgate/internal/verify/knownbug"
)

// A host that has only the cluster's secret knows of nothing that has been withdrawn, until it hears from a peer.

func TestANewHostThatHasNoQuorumRefusesARetiredToken(t *testing.T) {
	s := newSite(t, "--replicas", "1")
	second := "rg_" + strings.Repeat("A", 26)
	must(t, os.Rename(s.home(0, "admin.token"), s.home(0, "admin.token.old")))
	must(t, os.WriteFile(s.home(0, "admin.token"), []byte(second), 0o600))
	stop := s.startAll(1)[0]
	runProgram(t, "token", "retire", s.home(0, "admin.token.old"), "--token", second)
	must(t, stop(syscall.SIGTERM))
	s.join(1, 1)
	s.start(1)
	expectAnswer(t, http.MethodPost, s.url(1)+"/v1/admin/vouch?node=1&give_up=true", "", http.StatusBadRequest)
	status, _ := insist(t, http.MethodGet, s.url(1)+"/v1/cluster", "")
	knownbug.Open(t, "join-revives-admin-token", status == http.StatusUnauthorized, "the retired token got %d", status)
}

// A listener is a knocker that also notes whether it is sent anything.
type listener struct {
	knocker
	heard atomic.Bool
}

func (l *listener) Receive(string, []byte) { l.heard.Store(true) }

func TestANewHostThatHasMetNoPeerRefusesARemovedKey(t *testing.T) {
	s := newSite(t, "--replicas", "1")
	stops := s.startAll(2)
	runProgram(t, "cluster", "remove", "1")
	must(t, stops[1](syscall.Signal(0))) // which sends nothing, and waits
	runProgram(t, "cluster", "rotate", s.newSecret(""))
	must(t, stops[0](syscall.SIGTERM))

	socket, err := net.Listen("tcp", s.peerAddress(1))
	must(t, err)
	identity, removed := s.identity(1), new(listener)
	peer := transport.NewTCP(socket, transport.Config{ClusterID: identity.ClusterID, Address: s.peerAddress(1), TLS: func() *tls.Config { return identity.TLS }})
	peer.SetGuard(removed)
	peer.Listen(removed)
	defer peer.Close()

	// A rotation is the cure: no host from the new secret takes a key from before it.
	s.enrol(2, "cluster", "join", "--secret", s.newSecret("cluster.secret"), "--id", "2")
	s.start(2)
	expectAnswer(t, http.MethodGet, urlOf(s.port+2)+"/healthz", "", http.StatusOK)
	if s.greets(2) {
		t.Error("a host from the new secret admits the old authority")
	}

	// One from the secret that issued the key cannot know.
	s.enrol(3, "cluster", "join", "--secret", filepath.Join(s.dir, "cluster.secret"), "--id", "3", "--seeds", s.peerAddress(1))
	s.start(3)
	eventually(t, "the key is judged", func() bool { return removed.heard.Load() || removed.told.Load() != nil })
	knownbug.Open(t, "kb25-removed-node-key", !removed.heard.Load(), "the host sent its messages to a removed node")
}
