// Package enroll prepares a host to run a node of a cluster that spans hosts.
//
// It owns the layout of a node's home directory and the cluster's Secret. It never
// overwrites a home that is complete, and keeps the node's identity apart from its
// data, so that the data can be lost without it.
package enroll

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/BurntSushi/toml"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/pebbledb"
)

// files makes and syncs directories. A test replaces it to watch.
var files = vfs.Default

// A Home is the directory that holds everything of one node.
type Home struct {
	Dir, Config, Identity, AdminToken, Secret, Seeds, Data string // absolute paths
}

// draft is where the config is written before it gets its name. While a home has that file
// no node has run there, and its data is only what an attempt to found a cluster has left.
func (h *Home) draft() string { return h.Config + ".founding" }

// NewHome makes dir ready to be a home, and undoes a founding there that was cut short. It fails if it is one already.
func NewHome(dir string) (*Home, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	in := func(name string) string { return filepath.Join(dir, name) }
	h := &Home{dir, in("node.toml"), in("node.pem"), in(AdminTokenName), in(SecretName), in("seeds"), in("data")}
	if _, err := os.Stat(h.Config); err == nil {
		return nil, fmt.Errorf("%s has a node already: run it with readgate node --config %s", dir, h.Config)
	}
	if err := pebbledb.MakeDir(files, dir, 0o700); err != nil || !h.isFounding() {
		return h, err
	}
	left, err := dataFiles(h.Data)
	if err != nil {
		return nil, err
	}
	if h.holdsDraftSecret() {
		left = append(left, h.Secret)
	}
	for _, path := range append(left, h.draft()) {
		if err := errors.Join(os.RemoveAll(path), pebbledb.SyncDir(files, filepath.Dir(path))); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// BeginFounding comes before the data of a new cluster with a secret is made, which is kept only if SaveConfig follows.
func (h *Home) BeginFounding(s *Secret) error {
	held, err := dataFiles(h.Data)
	if err != nil {
		return err
	}
	if len(held) > 0 {
		return fmt.Errorf("%s is not empty, and may hold a node's data: move that away, or choose another --home", h.Data)
	}
	if _, err := os.Lstat(h.Secret); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s exists, and may be the only copy of a cluster's secret: to join that cluster run readgate cluster join, "+
			"and to found another move the file away, or choose another --home", h.Secret)
	}
	return writePrivate(h.draft(), s.mark())
}

// mark returns the line of the draft that tells the attempt's own secret from any other.
func (s *Secret) mark() []byte {
	return fmt.Appendf(nil, "# The SHA-256 of the cluster's authority is %x.\n", sha256.Sum256([]byte(s.Authority)))
}

// holdsDraftSecret reports whether the home's secret is that of the founding which was cut short. It may have been put there since.
func (h *Home) holdsDraftSecret() bool {
	draft, _ := os.ReadFile(h.draft()) // a file that cannot be read matches nothing
	s, err := ReadSecret(h.Secret)
	return err == nil && bytes.Contains(draft, s.mark())
}

func (h *Home) isFounding() bool {
	_, err := os.Stat(h.draft())
	return err == nil
}

// dataFiles lists what is in a data directory, which may be a volume of its own.
func dataFiles(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if e.Name() != "lost+found" {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths, err
}

// SaveSecret writes the cluster's secret, for the operator to take to other hosts.
func (h *Home) SaveSecret(s *Secret) error { return s.save(h.Secret) }

// SaveCredentials writes a new identity for the node, and the admin token.
func (h *Home) SaveCredentials(s *Secret, id cluster.NodeID) error {
	return s.issue(id, h.Identity, h.AdminToken)
}

// SaveConfig writes the node's settings, which completes the home.
func (h *Home) SaveConfig(settings map[string]any) error {
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	text = append([]byte("# Each key is a flag of readgate node.\n"), text...)
	if !h.isFounding() {
		return writePrivate(h.Config, text)
	}
	mark, err := os.ReadFile(h.draft())
	if err != nil {
		return err
	}
	if err := writePrivate(h.draft(), append(text, mark...)); err != nil {
		return err
	}
	return durable.Rename(files, h.Dir, filepath.Base(h.draft()), filepath.Base(h.Config))
}

// writePrivate replaces a file atomically and durably.
func writePrivate(path string, data []byte) error {
	return durable.WriteFile(path, data, 0o600)
}
