package main

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"time"
)

// useTLS is set for scenarios whose nodes serve agents over TLS.
var (
	useTLS  bool
	certDir string
	tlsConf = &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}, ClientSessionCache: tls.NewLRUClientSessionCache(64)}
)

func scheme() string {
	if useTLS {
		return "https://"
	}
	return "http://"
}

func makeCert(dir string) {
	useTLS, certDir = true, dir
	san := "subjectAltName=DNS:localhost"
	for e := 1; e <= 2; e++ {
		for i := 1; i <= 20; i++ {
			san += ",IP:" + net.IPv4(10, 91, byte(e), byte(i)).String()
		}
	}
	must(sh("", "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2", "-subj", "/CN=kit", "-addext", san, "-keyout", filepath.Join(dir, "key.pem"), "-out", filepath.Join(dir, "cert.pem")))
	os.Setenv("SSL_CERT_FILE", filepath.Join(dir, "cert.pem"))
}

func tlsFlags() []string {
	if !useTLS {
		return []string{"--insecure-agents"}
	}
	return []string{"--tls-cert", filepath.Join(certDir, "cert.pem"), "--tls-key", filepath.Join(certDir, "key.pem")}
}

type viaStamp struct {
	net.Conn
	s *stamped
}

func (v viaStamp) Read(p []byte) (int, error) { return v.s.Read(p) }

func secure(raw net.Conn, s *stamped) (net.Conn, error) {
	c := tls.Client(viaStamp{raw, s}, tlsConf)
	_ = c.SetDeadline(time.Now().Add(1500 * time.Millisecond))
	if err := c.Handshake(); err != nil {
		raw.Close()
		return nil, err
	}
	return c, nil
}
