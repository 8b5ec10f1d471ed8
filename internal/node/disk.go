package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/replica"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

// diskFormat is the version of everything in a node's directory. Format 2 added
// ledgers to the log, format 3 moved the log out of Pebble, and format 4 added partitions' cutoffs.
const diskFormat = 4

// What a node's directory holds, besides the stores.
const (
	labelFile = "node.json"
	// damageFile is left by a node that stopped because its files were damaged.
	damageFile = "DAMAGED"
	// setAsideDir keeps the last damaged stores, in case they are the only copy.
	setAsideDir = "damaged"
	logDir      = "raft"
	oldLogDir   = "log" // in formats 1 and 2
)

// A label says whose directory this is.
type label struct {
	Format  int            `json:"format"`
	Cluster string         `json:"cluster"`
	Node    cluster.NodeID `json:"node"`
	// Sum tells a damaged label from another node's.
	Sum uint32 `json:"sum"`
}

func (l label) summed() label {
	l.Sum = crc32.ChecksumIEEE(fmt.Appendln(nil, l.Format, l.Cluster, l.Node))
	return l
}

func (l label) write(files vfs.FS, dir string) error {
	encoded, _ := json.Marshal(l) // strings and integers always encode
	return writeFile(files, dir, labelFile, encoded)
}

func labelOf(clusterID string, id cluster.NodeID) label {
	return label{Format: diskFormat, Cluster: clusterID, Node: id}.summed()
}

// Format makes dir the directory of a founding node of a new cluster. Only this
// founds one: a node that starts on an empty directory looks for its peers.
func Format(files vfs.FS, dir, clusterID string, id cluster.NodeID, genesis *cluster.Map) error {
	if _, err := files.Stat(files.PathJoin(dir, labelFile)); err == nil {
		return fmt.Errorf("%s already belongs to a node", dir)
	}
	if err := labelOf(clusterID, id).write(files, dir); err != nil {
		return err
	}
	env := pebbledb.Env{FS: files, Dir: dir, Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) }}
	log, err := raftlog.Open(env.In(logDir), 1<<20)
	if err != nil {
		return err
	}
	consensus.Found(log, id, genesis)
	return errors.Join(log.Close(), replica.Found(env, id, genesis))
}

// claim labels a directory that has no label, upgrades one in an older format, and
// refuses one that is another's.
func claim(env pebbledb.Env, want label) error {
	files, dir := env.FS, env.Dir
	path := files.PathJoin(dir, labelFile)
	f, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return want.write(files, dir)
	} else if err != nil {
		return err
	}
	encoded, err := io.ReadAll(f)
	var got label
	switch err = errors.Join(err, f.Close()); {
	case err != nil:
		return err
	case json.Unmarshal(encoded, &got) == nil && got.summed() == want:
		return syncNames(files, dir) // the start that wrote it may have been killed before it did
	case got != got.summed():
		return pebbledb.Damaged(fmt.Errorf("%s fails its checksum", path))
	case got.Format < want.Format && got.Cluster == want.Cluster && got.Node == want.Node:
		if got.Format < 3 {
			if err := moveLog(env); err != nil {
				return err
			}
		}
		return want.write(files, dir) // last, so that an upgrade may be cut short at any step
	case got.Format > want.Format:
		return fmt.Errorf("%s is in format %d, and this version of Readgate reads formats up to %d", dir, got.Format, want.Format)
	default:
		return fmt.Errorf("%s belongs to node %d of cluster %s, not node %d of cluster %s", dir, got.Node, got.Cluster, want.Node, want.Cluster)
	}
}

// openLog opens the log in a node's directory.
func openLog(env pebbledb.Env, cacheBytes int) (*raftlog.Log, error) {
	log, err := raftlog.Open(env.In(logDir), cacheBytes)
	if err != nil {
		return nil, err
	}
	if damaged := env.In(setAsideDir).In(logDir); len(log.Remembered()) == 0 && exists(env.FS, damaged.Dir) {
		if err := log.Salvage(damaged); err != nil {
			env.Logger.Warn("cannot read the log that was set aside", "error", err)
		}
	}
	return log, nil
}

// moveLog takes the log out of Pebble. The old one counts for as long as it has its name.
func moveLog(env pebbledb.Env) error {
	old, copied := env.In(oldLogDir), env.In(oldLogDir+".copied").Dir
	_, err := env.FS.Stat(old.Dir)
	if err == nil {
		if err = raftlog.Upgrade(old, env.In(logDir)); err == nil {
			err = env.FS.Rename(old.Dir, copied)
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err == nil {
		err = pebbledb.SyncDir(env.FS, env.Dir)
	}
	if err == nil {
		err = errors.Join(env.FS.RemoveAll(copied), pebbledb.SyncDir(env.FS, env.Dir))
	}
	return err
}

func exists(files vfs.FS, path string) bool {
	_, err := files.Stat(path)
	return err == nil
}

// writeFile makes a file durably, whole or not at all, and its directory if need be.
func writeFile(files vfs.FS, dir, name string, content []byte) error {
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := files.PathJoin(dir, name)
	f, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(files.Rename(path+".new", path), syncNames(files, dir))
}

// syncNames makes a directory's own name durable, and the names in it.
func syncNames(files vfs.FS, dir string) error {
	return errors.Join(pebbledb.SyncDir(files, dir), pebbledb.SyncDir(files, files.PathDir(dir)))
}

// setAside moves the databases out of the way, so that the node starts as if on an
// empty disk. Blobs stay: each has its own checksum, and is not trusted without it.
// If it is cut short and runs again, it keeps what it has moved already.
func setAside(files vfs.FS, dir string) error {
	aside := files.PathJoin(dir, setAsideDir)
	//sim:probe damaged files set aside
	names, err := files.List(dir)
	if err = errors.Join(err, files.MkdirAll(aside, 0o700)); err != nil {
		return err
	}
	for _, name := range []string{logDir, replica.DatabaseDir, damageFile, labelFile} {
		if to := files.PathJoin(aside, name); slices.Contains(names, name) {
			err = errors.Join(err, files.RemoveAll(to), files.Rename(files.PathJoin(dir, name), to))
		}
	}
	return errors.Join(err, pebbledb.SyncDir(files, aside), pebbledb.SyncDir(files, dir))
}
