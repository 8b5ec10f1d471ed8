package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/replica"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

// What a start does with damaged files. It sets them aside only if other nodes have
// the same data, and it never deletes them.

const (
	// damageFile is left by a node that stopped because its files were damaged.
	damageFile = "DAMAGED"
	// replicatedFile says that other nodes have all that this one has. It is empty, so no damage can make it lie.
	replicatedFile = "REPLICATED"
	// setAsideDir keeps damaged stores until an operator deletes it.
	setAsideDir = "damaged"
	flushesFile = replica.DatabaseDir + pebbledb.FlushesSuffix
)

// errInDatabase marks damage that has spared the log.
var errInDatabase = errors.New("the partitions cannot be loaded")

// openOrSetAside opens the node, if need be without its damaged files.
func openOrSetAside(cfg Config) (*Node, error) {
	n, err := open(cfg)
	if !errors.Is(err, pebbledb.ErrDamaged) {
		return n, err
	}
	hasSeeds := slices.ContainsFunc(cfg.Seeds, func(seed string) bool { return seed != cfg.Address })
	if !hasSeeds || !exists(cfg.FS, cfg.FS.PathJoin(cfg.Dir, replicatedFile)) {
		return nil, fmt.Errorf("%w; the files have been left as they are, since no other node is known to have their data. "+
			"If the cluster has more than one replica, move %s away and start the node again. If not, restore a backup", err, cfg.Dir)
	}
	cfg.Logger.Error("setting damaged files aside, to copy the data from peers", "error", err)
	names := []string{replica.DatabaseDir, flushesFile}
	if blobs := new(inBlobs); errors.As(err, blobs) {
		names = []string{blobs.file}
	} else if !errors.Is(err, errInDatabase) {
		names = append(names, logDir, damageFile, labelFile)
	}
	kept, unreadable := readLabel(cfg.FS, cfg.Dir, cfg.Version)
	if err = setAside(cfg.FS, cfg.Dir, names); err == nil && unreadable == nil {
		err = kept.write(cfg.FS, cfg.Dir) // the files that stay are of its version
	}
	if err != nil {
		return nil, err
	}
	return open(cfg)
}

// checkWhole fails if the node found damage when it last ran, or has lost a log that nobody can replace.
func checkWhole(env pebbledb.Env) error {
	has := func(name string) bool { return exists(env.FS, env.In(name).Dir) }
	switch {
	case has(damageFile):
		return pebbledb.Damaged(fmt.Errorf("see %s", env.In(damageFile).Dir))
	case has(flushesFile) && !has(logDir) && !has(replicatedFile):
		return pebbledb.Damaged(fmt.Errorf("%s is missing", env.In(logDir).Dir))
	}
	return nil
}

// setAside moves some of a directory's stores or files out of the way. Blobs that can be read stay: each has its own checksum,
// and is not trusted without it. A name that is taken gets a number.
func setAside(files vfs.FS, dir string, names []string) error {
	aside := files.PathJoin(dir, setAsideDir)
	//sim:probe damaged files set aside
	if err := files.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	taken, err := files.List(aside)
	for _, name := range names {
		free := files.PathBase(name)
		for i := 2; slices.Contains(taken, free); i++ {
			free = fmt.Sprint(files.PathBase(name), ".", i)
		}
		if err == nil && exists(files, files.PathJoin(dir, name)) {
			err = files.Rename(files.PathJoin(dir, name), files.PathJoin(aside, free))
		}
	}
	return errors.Join(err, pebbledb.SyncDir(files, aside), pebbledb.SyncDir(files, dir))
}

// salvage has a new log remember what those that were set aside knew of peers' disks.
func salvage(log *raftlog.Log, env pebbledb.Env) {
	aside := env.In(setAsideDir)
	names, _ := env.FS.List(aside.Dir) // there is usually no such directory
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasPrefix(name, logDir) {
			continue
		}
		if err := log.Salvage(aside.In(name)); err != nil {
			env.Logger.Warn("cannot read a log that was set aside", "error", err)
		}
	}
}

// markReplicated leaves replicatedFile, if a map says that everything has been on more than one node.
func markReplicated(files vfs.FS, dir string, m *cluster.Map) error {
	if !m.Formed || m.Settings.Replicas < 2 || exists(files, files.PathJoin(dir, replicatedFile)) {
		return nil
	}
	return writeFile(files, dir, replicatedFile, nil)
}

// markOnceFormed calls markReplicated as soon as the cluster serves.
func (n *Node) markOnceFormed(ctx context.Context) {
	if m, err := n.directory.Serving(ctx); err == nil {
		if err := markReplicated(n.cfg.FS, n.cfg.Dir, m); err != nil {
			n.fail(err)
		}
	}
}
