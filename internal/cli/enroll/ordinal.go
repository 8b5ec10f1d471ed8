package enroll

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"readgate/internal/core/cluster"
	"readgate/internal/storage/pebbledb"
)

// Ordinals is how many a cluster can have. A removed number is never admitted again,
// so ordinal 3 is node 3 at first, and then node 1003, node 2003 and so on.
const Ordinals = 1000

// An Ordinal is a node that is given the cluster's secret at every start, as a StatefulSet's pod is, and enrols itself.
type Ordinal struct {
	Number                            cluster.NodeID
	Secret                            *Secret
	IdentityFile, AdminTokenFile, Dir string
}

// trial is a file that exists until the cluster has taken the identity in. Until then the data directory holds nothing of worth.
func (o *Ordinal) trial() string { return o.IdentityFile + ".new" }

// Keyring returns the node's credentials. It makes them at the first start, and renews them if they have missed a rotation.
func (o *Ordinal) Keyring() (*Keyring, error) {
	if o.Number >= Ordinals {
		return nil, fmt.Errorf("with --secret, --id must be below %d", Ordinals)
	}
	if _, err := os.Stat(o.IdentityFile); errors.Is(err, fs.ErrNotExist) {
		if err := o.enrol(o.Number); err != nil {
			return nil, err
		}
	}
	k, err := OpenKeyring(o.IdentityFile, o.AdminTokenFile)
	if err != nil {
		return nil, err
	}
	authority, err := o.Secret.Signer()
	switch own := k.Identity(); {
	case err != nil:
		return nil, err
	case own.ClusterID != authority.ClusterID():
		return nil, fmt.Errorf("%s is of cluster %s, and --secret of cluster %s: give the secret that belongs to this node's data", o.IdentityFile, own.ClusterID, authority.ClusterID())
	case own.Node%Ordinals != o.Number:
		return nil, fmt.Errorf("%s is that of node %d, but --id is %d", o.IdentityFile, own.Node, o.Number)
	case o.wasRefused(own.Node):
		if err := o.renumber(own.Node); err != nil {
			return nil, err
		}
		return o.Keyring()
	}
	_, err = k.CatchUp(o.Secret)
	return k, err
}

func (o *Ordinal) enrol(id cluster.NodeID) error {
	held, err := dataFiles(o.Dir)
	if err == nil {
		err = pebbledb.MakeDir(files, filepath.Dir(o.IdentityFile), 0o700)
	}
	if err == nil && len(held) == 0 {
		err = writePrivate(o.trial(), nil)
	}
	if err != nil {
		return err
	}
	return o.Secret.issue(id, o.IdentityFile, o.AdminTokenFile)
}

// IsNew reports whether the cluster has yet to take the node in.
func (o *Ordinal) IsNew() bool {
	_, err := os.Stat(o.trial())
	return err == nil
}

// Joined records that it has. If the node is removed after that, it stays out until its volume is emptied.
func (o *Ordinal) Joined() error {
	return errors.Join(os.Remove(o.trial()), pebbledb.SyncDir(files, filepath.Dir(o.IdentityFile)))
}

// Refused records that an earlier node was removed with the number that a new one has tried. Keyring then gives it the ordinal's next.
func (o *Ordinal) Refused(tried cluster.NodeID) error {
	return writePrivate(o.trial(), fmt.Append(nil, tried))
}

func (o *Ordinal) wasRefused(id cluster.NodeID) bool {
	text, err := os.ReadFile(o.trial())
	return err == nil && string(text) == fmt.Sprint(id)
}

func (o *Ordinal) renumber(tried cluster.NodeID) error {
	if tried+Ordinals > math.MaxUint16 {
		return fmt.Errorf("--id %d has been removed %d times, and has no number left: use another", o.Number, 1+tried/Ordinals)
	}
	held, err := dataFiles(o.Dir)
	for _, path := range held {
		err = errors.Join(err, os.RemoveAll(path))
	}
	if err := errors.Join(err, pebbledb.SyncDir(files, o.Dir)); err != nil {
		return err
	}
	return o.enrol(tried + Ordinals)
}
