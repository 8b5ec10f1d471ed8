package credentials_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/cli/credentials"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// selfSigned returns a certificate, and the PEM of it and of its key.
func selfSigned(name string, incarnation time.Duration) (pair tls.Certificate, certificate, key []byte) {
	private := ed25519.NewKeyFromSeed([]byte(rand.Text() + rand.Text())[:ed25519.SeedSize])
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(incarnation),
	}
	certificate = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))})
	key = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))})
	return must(tls.X509KeyPair(certificate, key)), certificate, key
}

func write(t *testing.T, path string, content []byte) string {
	t.Helper()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

type logBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *logBuffer) count(text string) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Count(b.text.String(), text)
}

func TestServingCertificateIsReloadedAndItsExpiryReported(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		files := credentials.ServingFiles{Certificate: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}
		replace := func(name string) {
			_, certificate, key := selfSigned(name, time.Minute)
			write(t, files.Certificate, certificate)
			write(t, files.Key, key)
		}
		replace("first")
		serving, signals, log := must(credentials.LoadServing(files)), make(chan os.Signal), new(logBuffer)
		config := serving.TLS()
		go serving.Watch(t.Context(), signals, slog.New(slog.NewTextHandler(log, nil)))
		expect := func(name, logged string) {
			t.Helper()
			synctest.Wait()
			if got := must(config.GetCertificate(nil)).Leaf.Subject.CommonName; got != name || log.count(logged) != 1 {
				t.Fatalf("serving %q and logged %q %d times, want %q and once", got, logged, log.count(logged), name)
			}
		}
		synctest.Wait()

		replace("second")
		time.Sleep(5 * time.Second)
		expect("second", "certificate loaded")

		_, certificate, _ := selfSigned("one whose key is yet to be written", time.Minute)
		write(t, files.Certificate, certificate)
		time.Sleep(10 * time.Second)
		expect("second", "the old ones stay in use")

		replace("third")
		signals <- os.Interrupt
		expect("third", "the old ones stay in use") // with no time having passed

		time.Sleep(30 * time.Minute)
		expect("third", "it expired at")
	})
}

func TestClientCertificateNamesTheSession(t *testing.T) {
	dir := t.TempDir()
	server, certificate, key := selfSigned("node", time.Hour)
	ann, annsPEM, _ := selfSigned("ann", time.Hour)
	bob, bobsPEM, _ := selfSigned("bob", time.Hour)
	impostor, _, _ := selfSigned("ann", time.Hour)
	serving := must(credentials.LoadServing(credentials.ServingFiles{
		Certificate: write(t, filepath.Join(dir, "cert"), certificate), Key: write(t, filepath.Join(dir, "key"), key),
		ClientAuthorities: write(t, filepath.Join(dir, "ca"), append(annsPEM, bobsPEM...)),
	}))
	n := nodetest.Start(t, nodetest.Options{}).Nodes[0]
	s := httpapi.New(httpapi.Config{Gateway: n.Gateway(), TLS: serving.TLS(), Naming: func() (cluster.Naming, bool) { return cluster.Naming{From: cluster.FromCertificate}, true }, Timeout: time.Minute})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = s.Serve(listener) }()
	defer func() { _ = s.Shutdown(t.Context()) }()

	roots := x509.NewCertPool()
	roots.AddCert(server.Leaf)
	for _, c := range []struct {
		as                 []tls.Certificate
		method, path, want string
	}{
		{[]tls.Certificate{ann}, "PUT", "/v1/shards/a", "position"},
		{[]tls.Certificate{bob}, "PUT", "/v1/shards/a", "unread_target"},
		{[]tls.Certificate{server, ann}, "GET", "/v1/session", `"shard":"a"`}, // it picks by the authorities that it is told
		{[]tls.Certificate{impostor}, "PUT", "/v1/shards/a", "no answer"},
		{nil, "PUT", "/v1/shards/a", "no_session"},
		{nil, "GET", "/s/ann/v1/session", `"shard":"a"`},
	} {
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: c.as, NextProtos: []string{"h2", "http/1.1"}}, DisableKeepAlives: true}
		got := "no answer"
		resp, err := transport.RoundTrip(must(http.NewRequestWithContext(t.Context(), c.method, "https://"+listener.Addr().String()+c.path, nil)))
		if err == nil {
			got = string(must(io.ReadAll(resp.Body)))
			if resp.Body.Close(); resp.TLS.NegotiatedProtocol != "http/1.1" {
				t.Errorf("the protocol is %q", resp.TLS.NegotiatedProtocol)
			}
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s %s: got %s, want %s", c.method, c.path, got, c.want)
		}
	}
}

func TestAFileThatIsCutWithinALaterBlockIsRefused(t *testing.T) {
	dir := t.TempDir()
	_, first, key := selfSigned("node", time.Hour)
	_, second, _ := selfSigned("intermediate", time.Hour)
	whole := slices.Concat([]byte("Bag Attributes\n-----\n"), first, []byte("# the issuer\n"), second)
	load := func(certificate, authorities []byte) error {
		_, err := credentials.LoadServing(credentials.ServingFiles{
			Certificate: write(t, filepath.Join(dir, "cert"), certificate), Key: write(t, filepath.Join(dir, "key"), key),
			ClientAuthorities: write(t, filepath.Join(dir, "ca"), authorities),
		})
		return err
	}
	for _, sound := range [][]byte{whole, whole[:len(whole)-1], bytes.ReplaceAll(whole, []byte("\n"), []byte("\r\n"))} {
		if err := load(sound, sound); err != nil {
			t.Fatal(err)
		}
	}
	for end := len(whole) - len(second) + 1; end < len(whole)-1; end++ {
		for _, cut := range [][]byte{whole[:end], slices.Concat(whole[:end], make([]byte, 100))} {
			if load(cut, whole) == nil || load(whole, cut) == nil {
				t.Fatalf("a file was taken that ends in %q", cut[end-20:])
			}
		}
	}
}

func TestDamageThatLeavesWholeBlocksReplacesNothing(t *testing.T) {
	_, first, key := selfSigned("node", time.Hour)
	_, second, _ := selfSigned("intermediate", time.Hour)
	whole := slices.Concat(first, []byte("subject=CN = intermediate\n"), second)
	zeros := slices.Concat(first, make([]byte, len(second)))
	lines := bytes.SplitAfter(second, []byte("\n"))
	for name, c := range map[string]struct {
		chain, authorities []byte
		taken              bool
	}{
		"a chain that ends in zeros":         {zeros, whole, false},
		"authorities that end in zeros":      {whole, zeros, false},
		"a chain that is cut in a comment":   {whole[:len(first)+10], whole, false},
		"an authority that lacks a line":     {whole, slices.Concat(first, bytes.Join(slices.Delete(lines, 2, 3), nil)), false},
		"a chain without its issuer":         {first, whole, true},
		"a chain with a last comment":        {slices.Concat(whole, []byte("# the end\n")), whole, true},
		"a last comment with no line break":  {whole, slices.Concat(whole, []byte("# the end")), true},
		"a chain that ends as a C string":    {slices.Concat(whole, []byte{0}), whole, true},
		"an authority that is commented out": {whole, slices.Concat(first, []byte("# "), bytes.ReplaceAll(second, []byte("\n"), []byte("\n# "))), true},
	} {
		dir := t.TempDir()
		files := credentials.ServingFiles{
			Certificate: write(t, filepath.Join(dir, "cert"), whole), Key: write(t, filepath.Join(dir, "key"), key),
			ClientAuthorities: write(t, filepath.Join(dir, "ca"), whole),
		}
		serving := sure(credentials.LoadServing(files))
		write(t, files.Certificate, c.chain)
		write(t, files.ClientAuthorities, c.authorities)
		ctx, cancel := context.WithCancel(t.Context())
		var log bytes.Buffer
		serving.Watch(ctx, nil, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			cancel() // at the first line
			return a
		}})))
		if taken := bytes.Contains(log.Bytes(), []byte("certificate loaded")); taken != c.taken {
			t.Errorf("%s: %s", name, &log)
		}
	}
}
