package enroll

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"readgate/internal/base/textfile"
	"readgate/internal/cli/credentials"
	"readgate/internal/core/cluster"
)

// A Keyring is the credentials of a running node. Each change is on disk before it takes effect.
type Keyring struct {
	identityFile   string
	adminTokenFile string // "" if the node has none

	changing sync.Mutex
	identity atomic.Pointer[credentials.Identity]
	// renewed lists the hosts that took part in the last rotation. They keep the connections that they made before it.
	renewed atomic.Pointer[[]cluster.HostID]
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
	k := &Keyring{identityFile: identityFile, adminTokenFile: adminTokenFile}
	k.identity.Store(identity)
	k.renewed.Store(new([]cluster.HostID))
	return k, nil
}

// Identity returns the present one.
func (k *Keyring) Identity() *credentials.Identity { return k.identity.Load() }

// TLS returns the settings for a new connection between nodes.
func (k *Keyring) TLS() *tls.Config { return k.Identity().TLS }

// Admits reports whether a peer may keep a connection on which it has shown a certificate.
func (k *Keyring) Admits(peer *x509.Certificate) bool {
	if k.Identity().Admits(peer) {
		return true
	}
	_, host := credentials.Holder(peer)
	return slices.Contains(*k.renewed.Load(), host)
}

// Trust is the first step of a rotation.
func (k *Keyring) Trust(authority *x509.Certificate) error {
	return k.change(func(i *credentials.Identity) (*credentials.Identity, error) { return i.Trust(authority) })
}

// Renew is the second, which also stores the new admin token.
func (k *Keyring) Renew(certificate *x509.Certificate, adminToken string) error {
	return k.change(func(i *credentials.Identity) (*credentials.Identity, error) {
		next, err := i.Renew(certificate)
		if err != nil {
			return nil, err
		}
		return next, saveAdminToken(k.adminTokenFile, adminToken)
	})
}

// Finish is the last. It is given the hosts that have taken the second.
func (k *Keyring) Finish(authority *x509.Certificate, renewed []cluster.HostID) error {
	return k.change(func(i *credentials.Identity) (*credentials.Identity, error) {
		next, err := i.Finish(authority)
		if err == nil {
			k.renewed.Store(&renewed)
		}
		return next, err
	})
}

func (k *Keyring) change(step func(*credentials.Identity) (*credentials.Identity, error)) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	next, err := step(k.Identity())
	if err == nil {
		err = writePrivate(k.identityFile, next.PEM)
	}
	if err == nil {
		k.identity.Store(next)
	}
	return err
}

func saveAdminToken(file, token string) error {
	if file == "" {
		return nil
	}
	return writePrivate(file, []byte(token+"\n"))
}
