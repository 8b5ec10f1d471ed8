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

// What a start does with damaged files. It sets data aside only if other nodes have
// the same, and it never deletes them.

const (
	// damageFile is left by a node that stopped because its files were damaged.
	damageFile = "DAMAGED"
	// replicatedFile says that other nodes have all that this one has. It is empty, so no damage can make it lie.
	replicatedFile = "REPLICATED"
	flushesFile    = replica.DatabaseDir + pebbledb.FlushesSuffix
)

// errInDatabase marks damage that has spared the log.
var errInDatabase = errors.New("the partitions cannot be loaded")

// What is set aside for damage to the database, and also for any other.
var (
	databaseNames = []string{replica.DatabaseDir, flushesFile}
	logNames      = []string{logDir, damageFile, labelFile}
)

// openOrSetAside opens the node, if need be without its damaged files.
func openOrSetAside(cfg Config) (*Node, error) {
	home := homeOf(cfg.FS, cfg.Dir)
	if err := bringBack(cfg.FS, home); err != nil {
		return nil, err
	}
	n, err := open(cfg)
	if !errors.Is(err, pebbledb.ErrDamaged) {
		return n, err
	}
	names, needsPeers := databaseNames, true
	if files, ok := errors.AsType[unreadable](err); ok {
		names, needsPeers = files.cost()
	} else if !errors.Is(err, errInDatabase) {
		names = slices.Concat(names, logNames)
	}
	if needsPeers { // so whatever else is stuck can go too, as it may be in the way
		stuck, _ := unreadable{names: stuckIn(cfg.FS, home)}.cost()
		names = slices.Concat(names, stuck)
	}
	hasSeeds := slices.ContainsFunc(cfg.Seeds, func(seed string) bool { return seed != cfg.Address })
	if needsPeers && (!hasSeeds || !isReplicated(cfg.FS, home)) {
		return nil, fmt.Errorf("%w; the files have been left as they are, since no other node is known to have their data. "+
			"If the cluster has more than one replica, move %s away and start the node again. If not, restore a backup", err, cfg.Dir)
	}
	cfg.Logger.Error("setting damaged files aside, to copy the data from peers", "error", err)
	var kept *label
	if found, err := readLabel(cfg.FS, home, cfg.Version); err == nil {
		kept = &found
	}
	if err := setAside(cfg.FS, home, names, kept); err != nil {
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
	case has(flushesFile) && !has(logDir) && !isReplicated(env.FS, env.Dir):
		return pebbledb.Damaged(fmt.Errorf("%s is missing", env.In(logDir).Dir))
	}
	return nil
}

// isReplicated reports whether a directory has replicatedFile, which need not be readable.
func isReplicated(files vfs.FS, dir string) bool {
	names, _ := files.List(dir) // one that cannot be listed shows nothing
	return slices.Contains(names, replicatedFile)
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
	if !m.Formed || m.Settings.Replicas < 2 || isReplicated(files, dir) {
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
