package enroll

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"readgate/internal/base/textfile"
	"readgate/internal/cli/credentials"
	"readgate/internal/core/cluster"
	"readgate/internal/server/access"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/pebbledb"
)

const secretVersion = 1

// The names of the secret's file, and of the one beside it that has only its admin token.
const (
	SecretName     = "cluster.secret"
	AdminTokenName = "admin.token"
)

// A Secret is all that a new host needs to join a cluster. Whoever has it can add
// nodes and act as an admin. No running node needs it.
type Secret struct {
	Version    int    `json:"version"`
	Authority  string `json:"authority"` // PEM
	AdminToken string `json:"admin_token"`
	// Seeds are where some of the cluster's nodes were when the secret was made.
	Seeds []string `json:"seeds"`
	// NewKeys is set if nodes take a new key when they move to this secret. One that release 7 made lacks it.
	NewKeys bool `json:"new_keys,omitempty"`
}

// NewSecret returns a cluster's first secret, which is of generation 0, or a later one.
func NewSecret(clusterID string, generation int, seeds ...string) (*Secret, error) {
	authority, err := credentials.NewAuthority(clusterID, generation)
	return &Secret{Version: secretVersion, Authority: string(authority), AdminToken: access.SecretPrefix + rand.Text(), Seeds: seeds}, err
}

// ReadSecret reads what SaveSecret or SaveIn wrote.
func ReadSecret(path string) (*Secret, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var s Secret
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, fmt.Errorf("%s: not a cluster's secret: %w", path, err)
	}
	if s.Version != secretVersion {
		return nil, fmt.Errorf("%s: not a cluster's secret of version %d", path, secretVersion)
	}
	return &s, nil
}

// Signer returns the secret's authority.
func (s *Secret) Signer() (*credentials.Authority, error) {
	return credentials.ParseAuthority([]byte(s.Authority))
}

// ErrOccupied says that a directory has a secret or an admin token already.
var ErrOccupied = errors.New("exists, and may be the only copy: choose another directory")

// SaveIn writes the secret and its admin token into a directory that has neither. Of several that do so at once, one succeeds.
func (s *Secret) SaveIn(dir string) error {
	token := filepath.Join(dir, AdminTokenName)
	if _, err := os.Lstat(token); err == nil {
		return fmt.Errorf("%s %w", token, ErrOccupied)
	}
	if err := pebbledb.MakeDir(files, dir, 0o700); err != nil {
		return err
	}
	if err := s.save(filepath.Join(dir, SecretName)); err != nil { // first, since the other file can be made from it
		return err
	}
	return s.CompleteIn(dir)
}

// CompleteIn writes the admin token into a directory that has the secret, unless that has it already.
func (s *Secret) CompleteIn(dir string) error {
	path := filepath.Join(dir, AdminTokenName)
	token, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createPrivate(path, []byte(s.AdminToken+"\n")); !errors.Is(err, ErrOccupied) {
			return err
		}
		token, err = textfile.Read(path)
	}
	if err == nil && strings.TrimSpace(string(token)) != s.AdminToken {
		err = fmt.Errorf("%s is not the admin token of the %s beside it: move it away, or choose another directory", path, SecretName)
	}
	return err
}

func createPrivate(path string, content []byte) error {
	err := durable.Create(path, content, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s %w", path, ErrOccupied)
	}
	return err
}

// save replaces no file.
func (s *Secret) save(path string) error {
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return createPrivate(path, append(text, '\n'))
}

// issue writes the admin token, and then a new identity for a node.
func (s *Secret) issue(id cluster.NodeID, identityFile, adminTokenFile string) error {
	authority, err := s.Signer()
	if err != nil {
		return err
	}
	identity, err := authority.Issue(id)
	if err != nil {
		return err
	}
	if err := saveAdminToken(adminTokenFile, s.AdminToken); err != nil {
		return err
	}
	return writePrivate(identityFile, identity)
}
