package secure

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

// A pair is both ends of a connection. crypto/tls is the client, and so the judge of every record.
type pair struct {
	*Conn
	client *tls.Conn
	spied  spied
}

func serverConfig(adjust func(*tls.Config)) *tls.Config {
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	return Config(keys.TLS, adjust)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect has the client send some text right behind its handshake.
func connect(t testing.TB, server, client *tls.Config, first string) *pair {
	t.Helper()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer ln.Close()
	far, err := net.Dial("tcp", ln.Addr().String())
	must(t, err)
	near, err := ln.Accept()
	must(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	p := &pair{Conn: Server(near, server)}
	client = client.Clone()
	client.InsecureSkipVerify, client.ServerName, client.KeyLogWriter = true, "node", &p.spied
	p.client = tls.Client(far, client)
	sent := make(chan error)
	go func() {
		_, err := io.WriteString(p.client, first)
		sent <- err
	}()
	must(t, errors.Join(p.Handshake(), <-sent))
	return p
}

// echo has the client send text, which comes back in two parts.
func (p *pair) echo(t *testing.T, size int) {
	t.Helper()
	text, came, back := make([]byte, size), make([]byte, size), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(text)
	done := make(chan error)
	go func() {
		_, writeErr := p.client.Write(text)
		_, err := io.ReadFull(p.client, back)
		done <- errors.Join(writeErr, err)
	}()
	_, err := io.ReadFull(p, came)
	must(t, errors.Join(err, p.Send([][]byte{came[:size/3], nil, came[size/3:]}), <-done))
	if !bytes.Equal(back, text) {
		t.Errorf("%d bytes came back changed", size)
	}
}

func TestTextPassesBothWaysWhateverTheHandshakeWas(t *testing.T) {
	certificates := serverConfig(nil).Certificates
	for name, c := range map[string]struct {
		server func(*tls.Config)
		client *tls.Config
		taken  bool
	}{
		"no ticket":     {func(*tls.Config) {}, &tls.Config{}, true},
		"a ticket":      {func(*tls.Config) {}, &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(1)}, true},
		"a certificate": {func(c *tls.Config) { c.ClientAuth = tls.RequireAnyClientCert }, &tls.Config{Certificates: certificates, ClientSessionCache: tls.NewLRUClientSessionCache(1)}, true},
		"a second hello": {
			func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.CurveP384} }, &tls.Config{}, true,
		},
		"TLS 1.2": {func(*tls.Config) {}, &tls.Config{MaxVersion: tls.VersionTLS12}, false},
	} {
		t.Run(name, func(t *testing.T) {
			server := serverConfig(c.server)
			for again := range 2 {
				p, first := connect(t, server, c.client, "first"), make([]byte, len("first"))
				state := p.client.ConnectionState()
				if _, err := io.ReadFull(p, first); err != nil || string(first) != "first" {
					t.Fatalf("read %q, %v", first, err)
				}
				if taken := c.taken && state.CipherSuite != tls.TLS_CHACHA20_POLY1305_SHA256; taken != (p.library == nil) {
					t.Errorf("the keys were taken: %v", !taken)
				}
				if state.DidResume != (again == 1 && c.client.ClientSessionCache != nil) || (p.PeerCertificate() == nil) != (c.client.Certificates == nil) {
					t.Errorf("resumed: %v, with the certificate %v", state.DidResume, p.PeerCertificate())
				}
				for _, size := range []int{1, maxTextBytes, maxTextBytes + 1, 1 << 20} {
					p.echo(t, size)
				}
				must(t, errors.Join(p.CloseWrite(), p.client.CloseWrite()))
				for _, end := range []io.Reader{p, p.client} {
					if _, err := end.Read(first); !errors.Is(err, io.EOF) {
						t.Errorf("the stream ended with %v", err)
					}
				}
				if p.memory != nil {
					t.Error("an idle connection has a buffer")
				}
			}
		})
	}
}

// forge returns a pair whose client's records are made by the test.
func forge(t testing.TB, server *tls.Config) (_ *pair, k *keys, record func(kind byte, text string) []byte) {
	p := connect(t, server, &tls.Config{}, "")
	if p.library != nil {
		t.Skip("this processor prefers another cipher")
	}
	own, err := keysOf(p.spied.client)
	must(t, err)
	return p, &own, func(kind byte, text string) []byte {
		return own.seal(append(make([]byte, headerBytes), text...), 0, kind)
	}
}

func (p *pair) sendRaw(t testing.TB, records ...[]byte) {
	_, err := p.client.NetConn().Write(bytes.Join(records, nil))
	must(t, err)
}

func TestKeysAreUpdatedWhenTheClientAsksAndBeforeTheirLimit(t *testing.T) {
	p, k, record := forge(t, serverConfig(func(*tls.Config) {}))
	update := record(handshake, keyUpdate+"\x01")
	k.update()
	p.sendRaw(t, update, record(applicationData, ""), record(0, "padded\x17\x00\x00"))
	text, first := make([]byte, 10), p.out.secret
	n, err := p.Read(text)
	must(t, errors.Join(err, p.Send([][]byte{text[:n]})))
	if n, err := p.client.Read(text); err != nil || string(text[:n]) != "padded" || bytes.Equal(p.out.secret, first) {
		t.Errorf("got %q, %v", text[:n], err)
	}
	if p.out.records = recordsPerKey; len(p.appendUpdate(nil)) == 0 || p.out.records != 0 {
		t.Error("a key is used past its limit")
	}
}

func TestHalfARecordIsHeldAndOutlastsATimeout(t *testing.T) {
	p, _, record := forge(t, serverConfig(func(*tls.Config) {}))
	whole, text := record(applicationData, "text"), make([]byte, 10)
	for p.sendRaw(t, whole[:7]); !p.Holds(); {
		must(t, p.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
		if _, err := p.Read(text); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
	}
	p.sendRaw(t, whole[7:])
	must(t, p.SetReadDeadline(time.Time{}))
	if n, err := p.Read(text); err != nil || string(text[:n]) != "text" || p.Holds() {
		t.Errorf("read %q, %v", text[:n], err)
	}
}

func TestRecordThatIsNotTheClientsNextEndsTheConnection(t *testing.T) {
	type maker = func(byte, string) []byte
	server := serverConfig(func(*tls.Config) {})
	for name, bad := range map[string]func(maker) []byte{
		"changed":       func(r maker) []byte { b := r(applicationData, "x"); b[headerBytes]++; return b },
		"out of order":  func(r maker) []byte { r(applicationData, "x"); return r(applicationData, "x") },
		"plain":         func(maker) []byte { return []byte("\x15\x03\x03\x00\x02\x01\x00") },
		"no record":     func(maker) []byte { return []byte("GET / HTTP/1.1\r\n\r\n") },
		"too long":      func(r maker) []byte { return r(applicationData, string(bytes.Repeat([]byte("x"), maxTextBytes+1))) },
		"only padding":  func(r maker) []byte { return r(0, "") },
		"another hello": func(r maker) []byte { return r(handshake, "\x01\x00\x00\x00") },
		"endless empty ones": func(r maker) (all []byte) {
			for range maxUselessRecords + 1 {
				all = append(all, r(applicationData, "")...)
			}
			return all
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, _, record := forge(t, server)
			p.sendRaw(t, bad(record), record(applicationData, "later"))
			for range 2 {
				if n, err := p.Read(make([]byte, 10)); n > 0 || err == nil || errors.Is(err, io.EOF) {
					t.Errorf("read %d bytes, and %v", n, err)
				}
			}
			must(t, p.CloseWrite())
			if _, err := p.client.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) {
				t.Errorf("the client is told %v", err)
			}
		})
	}
}

// replay is a socket that has some input.
type replay struct {
	net.Conn
	in io.Reader
}

func (r replay) Read(p []byte) (int, error) { return r.in.Read(p) }

func FuzzOnlyTheClientsTextIsRead(f *testing.F) {
	f.Add([]byte("\x17\x03\x03\x00\x00"), byte(applicationData), []byte("text"))
	f.Add([]byte{}, byte(handshake), []byte(keyUpdate))
	f.Fuzz(func(t *testing.T, noise []byte, kind byte, text []byte) {
		k, err := keysOf(make([]byte, 48))
		must(t, err)
		c := &Conn{in: k}
		c.Conn = replay{in: bytes.NewReader(append(k.seal(append(make([]byte, headerBytes), text...), 0, kind), noise...))}
		if got, _ := io.ReadAll(c); !bytes.HasPrefix(text, got) {
			t.Errorf("read %q", got)
		}
	})
}
