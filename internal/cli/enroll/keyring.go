package enroll

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"readgate/internal/base/textfile"
	"readgate/internal/cli/credentials"
)

// A Keyring is the credentials of a running node. Each step is on disk before it takes effect.
type Keyring struct {
	identityFile   string
	adminTokenFile string // "" if the node has none

	changing sync.Mutex
	identity atomic.Pointer[credentials.Identity]
	nextKey  ed25519.PrivateKey // guarded by changing
}

// OpenKeyring reads a node's identity.
func OpenKeyring(identityFile, adminTokenFile string) (*Keyring, error) {
	text, err := textfile.Read(identityFile)
	if err != nil {
		return nil, err
	}
	identity, err := credentials.ParseIdentity(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", identityFile, err)
	}
	k := &Keyring{identityFile: identityFile, adminTokenFile: adminTokenFile, nextKey: credentials.NewKey()}
	k.identity.Store(identity)
	return k, nil
}

// Identity returns the present one.
func (k *Keyring) Identity() *credentials.Identity { return k.identity.Load() }

// TLS returns the settings for a new connection between nodes.
func (k *Keyring) TLS() *tls.Config { return k.Identity().TLS }

// Admits reports whether a peer may keep a connection that began with a handshake.
func (k *Keyring) Admits(handshake *tls.ConnectionState) bool { return k.Identity().Keeps(handshake) }

// Meet ends a rotation if a handshake shows that its peer has, and reports whether it did.
// That takes effect even if it cannot be stored, since the next start would learn it again.
func (k *Keyring) Meet(handshake tls.ConnectionState) (finished bool, err error) {
	if len(k.Identity().Outdated(handshake)) == 0 {
		return false, nil
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	outdated := k.Identity().Outdated(handshake)
	next, err := k.Identity().Without(outdated)
	if err != nil || len(outdated) == 0 {
		return false, err
	}
	k.identity.Store(next)
	return true, writePrivate(k.identityFile, next.PEM)
}

// NextKey returns the public half of the key that the node can take in a rotation. It lasts as long as the process.
func (k *Keyring) NextKey() ed25519.PublicKey {
	k.changing.Lock()
	defer k.changing.Unlock()
	if credentials.PublicOf(k.nextKey).Equal(k.Identity().Certificate.PublicKey) {
		k.nextKey = credentials.NewKey()
	}
	return credentials.PublicOf(k.nextKey)
}

// Trust is the first step of a rotation.
func (k *Keyring) Trust(authority *x509.Certificate) error {
	return k.change(func(i *credentials.Identity) (*credentials.Identity, error) { return i.Trust(authority) })
}

// Renew is the second, which also stores the new admin token.
func (k *Keyring) Renew(certificate *x509.Certificate, adminToken string) error {
	return k.change(func(i *credentials.Identity) (next *credentials.Identity, err error) {
		switch {
		case credentials.PublicOf(k.nextKey).Equal(certificate.PublicKey):
			next, err = i.Rekey(certificate, k.nextKey)
		case bytes.Equal(certificate.RawSubjectPublicKeyInfo, i.Certificate.RawSubjectPublicKeyInfo):
			next, err = i.Renew(certificate)
		default:
			err = errors.New("it has restarted since it was asked for its key, so run the same command again")
		}
		if err != nil {
			return nil, err
		}
		return next, k.replaceAdminToken(adminToken)
	})
}

// Finish is the last.
func (k *Keyring) Finish(authority *x509.Certificate) error {
	return k.change(func(i *credentials.Identity) (*credentials.Identity, error) { return i.Finish(authority) })
}

// CatchUp takes all that the node has missed of the rotation to a secret, and reports whether there was anything.
func (k *Keyring) CatchUp(s *Secret) (changed bool, err error) {
	authority, err := s.Signer()
	if err != nil {
		return false, err
	}
	err = k.change(func(i *credentials.Identity) (*credentials.Identity, error) {
		next, err := i.CatchUp(authority, s.NewKeys)
		if changed = next != nil; !changed {
			return nil, err
		}
		return next, k.replaceAdminToken(s.AdminToken)
	})
	return changed && err == nil, err
}

// change takes a step, which returns nil if there is nothing to change.
func (k *Keyring) change(step func(*credentials.Identity) (*credentials.Identity, error)) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	next, err := step(k.Identity())
	if err != nil || next == nil {
		return err
	}
	if err = writePrivate(k.identityFile, next.PEM); err == nil {
		k.identity.Store(next)
	}
	return err
}
