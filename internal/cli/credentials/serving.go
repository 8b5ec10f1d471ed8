package credentials

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"sync/atomic"
	"time"

	"readgate/internal/base/textfile"
)

const (
	// pollInterval is how often the files are compared with what is in use. Reading
	// them works however they are replaced, as a watch on a file or a link does not.
	pollInterval = 2 * time.Second
	// repeatInterval is how often a problem that lasts is logged again.
	repeatInterval = time.Hour
	// maxNamesBytes bounds the names of authorities in a handshake. Java takes no message over 32 KiB.
	maxNamesBytes = 30 << 10
)

// ServingFiles names the PEM files with which a node serves agents over TLS.
type ServingFiles struct {
	Certificate, Key string
	// ClientAuthorities, if set, must have signed any certificate that a client shows.
	ClientAuthorities string
}

// A Serving is the content of those files, which the operator may replace at any time.
// New connections get the new content, and open ones carry on.
type Serving struct {
	files   ServingFiles
	current atomic.Pointer[servingVersion]
}

type servingVersion struct {
	source      []byte // the files, joined
	pair        tls.Certificate
	authorities *x509.CertPool
	// named is the authorities again, by whose names a client picks its certificate, or nil if they are too many to send.
	named *x509.CertPool
	// The chain is valid only between these.
	notBefore, notAfter time.Time
}

// LoadServing reads the files. An expired certificate is no error, since the node is
// still of use to the other nodes. Watch reports it.
func LoadServing(files ServingFiles) (*Serving, error) {
	s := &Serving{files: files}
	s.current.Store(&servingVersion{})
	_, err := s.reload()
	return s, err
}

// reload keeps what is in use unless all of the files are sound.
func (s *Serving) reload() (changed bool, err error) {
	certificate, certificateErr := textfile.Read(s.files.Certificate)
	key, keyErr := textfile.Read(s.files.Key)
	var authorities []byte
	if s.files.ClientAuthorities != "" {
		authorities, err = textfile.Read(s.files.ClientAuthorities)
	}
	if err := errors.Join(certificateErr, keyErr, err); err != nil {
		return false, err
	}
	next := &servingVersion{source: bytes.Join([][]byte{certificate, key, authorities}, []byte{0}), authorities: x509.NewCertPool()}
	if bytes.Equal(next.source, s.current.Load().source) {
		return false, nil
	}
	inUse := s.current.Load().source != nil
	if err := errors.Join(checkWhole(s.files.Certificate, certificate, inUse), checkWhole(s.files.Key, key, false), checkWhole(s.files.ClientAuthorities, authorities, inUse)); err != nil {
		return false, err
	}
	if next.pair, err = tls.X509KeyPair(certificate, key); err != nil {
		return false, err
	}
	if s.files.ClientAuthorities != "" && !next.authorities.AppendCertsFromPEM(authorities) {
		return false, fmt.Errorf("%s holds no PEM certificate", s.files.ClientAuthorities)
	}
	//nolint:staticcheck // it is deprecated only for the system's pool
	if len(bytes.Join(next.authorities.Subjects(), []byte{0, 0})) <= maxNamesBytes {
		next.named = next.authorities
	}
	next.notBefore, next.notAfter = next.pair.Leaf.NotBefore, next.pair.Leaf.NotAfter
	for _, der := range next.pair.Certificate[1:] {
		issuer, err := x509.ParseCertificate(der)
		if err != nil {
			return false, err
		}
		if issuer.NotAfter.Before(next.notAfter) {
			next.notAfter = issuer.NotAfter
		}
	}
	s.current.Store(next)
	return true, nil
}

// blockEdge matches a line that begins or ends a PEM block, or what a cut has left of the file's last.
var blockEdge = regexp.MustCompile(`(?m)^-----(BEGIN|END) |^-{1,5}(B|BE|BEG|BEGI|BEGIN)?\x00*\z`)

// cutTail matches what follows a file's last block if more was to come: a line with no end, or the zeros that a crash leaves.
var cutTail = regexp.MustCompile(`(?m)^[ \t]*[^\s#\x00][^\n]*\z|\x00\x00`)

// checkWhole refuses a file with a block that is cut short or damaged, which the standard library skips in silence.
// inUse is set if there are older files to keep. It then also refuses one that only seems to be cut short.
func checkWhole(name string, text []byte, inUse bool) error {
	blocks := 0
	b, rest := pem.Decode(text)
	for ; b != nil; b, rest = pem.Decode(rest) {
		if surplus, err := asn1.Unmarshal(b.Bytes, new(asn1.RawValue)); b.Type != "CERTIFICATE" || err == nil && len(surplus) == 0 {
			blocks++
		}
	}
	switch {
	case len(blockEdge.FindAll(text, -1)) > 2*blocks:
		return fmt.Errorf("%s has a PEM block that is cut short or damaged", name)
	case inUse && cutTail.Match(rest):
		return fmt.Errorf("%s seems to be cut short, since it ends in zeros or within a line of text", name)
	}
	return nil
}

// Expiry returns when the certificate in use expires, or one in its chain if that is sooner.
func (s *Serving) Expiry() time.Time { return s.current.Load().notAfter }

// TLS returns a server's configuration that always uses the latest content.
func (s *Serving) TLS() *tls.Config {
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.current.Load().pair, nil }}
	if s.files.ClientAuthorities != "" {
		// VerifyConnection also checks a resumed session against the present authorities.
		config.ClientAuth, config.VerifyConnection = tls.RequestClientCert, s.verifyClient
		plain := config.Clone()
		config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			own := plain.Clone()
			own.ClientCAs = s.current.Load().named
			return own, nil
		}
	}
	return config
}

// verifyClient lets in a client with no certificate, such as a health check or an operator.
func (s *Serving) verifyClient(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	options := x509.VerifyOptions{Roots: s.current.Load().authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, issuer := range state.PeerCertificates[1:] {
		options.Intermediates.AddCert(issuer)
	}
	_, err := state.PeerCertificates[0].Verify(options)
	return err
}

// Watch reloads the files when they change, and on each signal, until ctx ends. It logs
// files that it cannot use, and a certificate that clients will refuse for its dates.
func (s *Serving) Watch(ctx context.Context, signals <-chan os.Signal, logger *slog.Logger) {
	var lastProblem string
	var lastLogged time.Time
	for signalled := false; ctx.Err() == nil; {
		changed, err := s.reload()
		if err != nil {
			err = fmt.Errorf("cannot load the TLS files, so the old ones stay in use: %w", err)
		} else if changed || signalled {
			logger.Info("certificate loaded", "file", s.files.Certificate, "expires", s.Expiry())
		}
		err = errors.Join(err, s.current.Load().checkDates(time.Now()))
		switch {
		case err == nil:
			lastProblem = ""
		case signalled, err.Error() != lastProblem, time.Since(lastLogged) >= repeatInterval:
			logger.Error("the certificate needs attention", "file", s.files.Certificate, "problem", err)
			lastProblem, lastLogged = err.Error(), time.Now()
		}
		select {
		case <-ctx.Done():
		case <-signals:
			signalled = true
		case <-time.After(pollInterval):
			signalled = false
		}
	}
}

func (v *servingVersion) checkDates(now time.Time) error {
	switch {
	case now.After(v.notAfter):
		return fmt.Errorf("it expired at %s, so agents will refuse this node: replace its files", v.notAfter.Format(time.RFC3339))
	case now.Before(v.notBefore):
		return fmt.Errorf("it is not valid before %s, so agents will refuse this node: check the clock", v.notBefore.Format(time.RFC3339))
	}
	return nil
}
