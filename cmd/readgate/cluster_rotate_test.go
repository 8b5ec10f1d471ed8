package main

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/cli/credentials"
	"readgate/internal/cli/enroll"
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return text
}

func (s *site) identity(host int) *credentials.Identity {
	identity, err := credentials.ParseIdentity(readFile(s.t, s.home(host, "node.pem")))
	must(s.t, err)
	return identity
}

// newSecret is the directory that the site rotates to.
func (s *site) newSecret(name string) string { return filepath.Join(s.dir, "new", name) }

func (s *site) newURL(host int) string {
	return urlOf(s.port+host) + "/t/" + strings.TrimSpace(string(readFile(s.t, s.newSecret("admin.token"))))
}

// failRotation takes hosts 0 and 1 through the second step, in which host 2 cannot replace its token.
func (s *site) failRotation() {
	token := s.home(2, "admin.token")
	must(s.t, os.Rename(token, token+".away"))
	must(s.t, os.Mkdir(token, 0o700))
	if out, err := program(s.t, "cluster", "rotate", s.newSecret("")).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("Node 2 cannot renew")) {
		s.t.Fatalf("the first try gave %v: %s", err, out)
	}
	must(s.t, os.Remove(token))
	must(s.t, os.Rename(token+".away", token))
}

func (s *site) rotateWithout(host int, base func(int) string) {
	eventually(s.t, "the host is missed", func() bool {
		_, status := ask(http.MethodGet, base(0)+"/v1/cluster", "")
		return strings.Contains(status, `"up":false`)
	})
	runProgram(s.t, "cluster", "rotate", s.newSecret(""), "--leave-out", fmt.Sprint(host))
}

// greets reports whether a host sends its hello to a new node from the site's first secret, which accepts any peer.
func (s *site) greets(host int) bool {
	secret, err := enroll.ReadSecret(filepath.Join(s.dir, "cluster.secret"))
	must(s.t, err)
	authority, err := secret.Signer()
	must(s.t, err)
	issued, err := authority.Issue(9)
	must(s.t, err)
	pair, err := tls.X509KeyPair(issued, issued)
	must(s.t, err)
	shown := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	conn, err := tls.Dial("tcp", s.peerAddress(host), &tls.Config{GetClientCertificate: shown, InsecureSkipVerify: true})
	must(s.t, err)
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

func TestANodeThatMissedTheEndOfARotationLetsNoOldHostIn(t *testing.T) {
	s := newSite(t)
	stops := s.startAll(3)
	s.failRotation()
	if !s.greets(1) {
		t.Fatal("host 1 refuses the old secret before the rotation has ended")
	}
	must(t, stops[1](syscall.SIGTERM))
	s.rotateWithout(1, s.newURL)
	s.start(1) // with no --secret, since its certificate is admitted
	awaitReady(t, s.port+1)
	for host := range 3 {
		if trusted := len(s.identity(host).Trusted); s.greets(host) || trusted != 1 {
			t.Errorf("host %d admits the old secret, or would after a restart: it has %d authorities", host, trusted)
		}
	}
}

func TestARotationThatIsRunAgainWithTheReplacedFileRetiresTheOldToken(t *testing.T) {
	s := newSite(t)
	stops := s.startAll(3)
	s.failRotation()
	runProgram(t, "cluster", "rotate", s.newSecret(""), "--token-file", s.home(0, "admin.token"))
	must(t, stops[2](syscall.SIGTERM))
	must(t, os.WriteFile(s.home(2, "admin.token"), []byte(s.token), 0o600))
	s.start(2)
	awaitReady(t, s.port+2)
	expectAnswer(t, http.MethodGet, s.url(2)+"/v1/admin/tokens", "", http.StatusUnauthorized)
}

func TestARotationReplacesEveryKeyAndNoHost(t *testing.T) {
	s := newSite(t)
	stops := s.startAll(3)
	writePlan(t, s.url(0))
	before := []*credentials.Identity{s.identity(0), s.identity(1), s.identity(2)}
	must(t, stops[2](syscall.SIGTERM))
	s.rotateWithout(2, s.url)
	s.start(2, "--secret", s.newSecret("cluster.secret"), "--id", "2")
	awaitReady(t, s.port+2)
	for host, old := range before {
		// A certificate is shown to anybody, so whoever had the old key could use one that names it.
		if now := s.identity(host); bytes.Equal(now.Certificate.RawSubjectPublicKeyInfo, old.Certificate.RawSubjectPublicKeyInfo) || now.Host != old.Host {
			t.Errorf("host %d has kept its key, or has gone from host %d to %d", host, old.Host, now.Host)
		}
	}
	must(t, stops[0](syscall.SIGTERM))
	s.start(0)
	awaitReady(t, s.port)
	expectPlan(t, s.newURL(0))
}

func TestARunningNodeThatWasLeftOutFollowsItsSecret(t *testing.T) {
	s := newSite(t)
	stops := s.startAll(3)
	must(t, stops[2](syscall.SIGTERM))
	s.rotateWithout(2, s.url)
	mounted := filepath.Join(t.TempDir(), "cluster.secret")
	must(t, os.WriteFile(mounted, readFile(t, filepath.Join(s.dir, "cluster.secret")), 0o600))
	s.start(2, "--secret", mounted, "--id", "2")
	expectAnswer(t, http.MethodGet, urlOf(s.port+2)+"/healthz", "", http.StatusOK)
	must(t, os.WriteFile(mounted, readFile(t, s.newSecret("cluster.secret")), 0o600))
	awaitReady(t, s.port+2)
	expectAnswer(t, http.MethodGet, s.newURL(2)+"/v1/admin/tokens", "", http.StatusOK)
	expectAnswer(t, http.MethodGet, s.url(2)+"/v1/cluster", "", http.StatusUnauthorized)
}

// A node whose disk has stalled counts as down, and can be left out, though all of its connections live.
func TestANodeThatMissesTheEndOfARotationWhileConnectedLetsNoOldHostIn(t *testing.T) {
	s := newSite(t)
	stops := s.startAll(3)
	s.failRotation()
	must(t, stops[1](syscall.SIGTERM))
	s.start(1) // its connections to host 0 now have only new certificates
	awaitReady(t, s.port+1)
	finish, err := json.Marshal(map[string]any{"node": 0, "action": "finish", "certificate": s.identity(0).Trusted[0].Raw})
	must(t, err)
	expectAnswer(t, http.MethodPost, s.newURL(0)+"/v1/admin/rotation", string(finish), http.StatusOK)
	eventually(t, "host 1 refuses the old secret", func() bool { return !s.greets(1) && len(s.identity(1).Trusted) == 1 })
}
