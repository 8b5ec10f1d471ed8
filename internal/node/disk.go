package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/replica"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

// A directory's format is the version that its node speaks. One of any format from oldestFormat on opens as it is,
// because later formats only added to what can be stored. If this build cannot speak that version,
// the label is raised first, so that an earlier build refuses the directory from then on.
const oldestFormat = 4

// What a node's directory holds, besides the stores.
const (
	labelFile = "node.json"
	logDir    = "raft"
)

// A label says whose directory this is. In every format it is a JSON object with a number
// named "format", so that any build can tell a directory that it must leave alone.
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

// knownFormat reports whether a build can read the label's directory. A label that names
// another format, but has the checksum of a known one, is a known one with a damaged number.
func (l label) knownFormat(newest cluster.Version) bool {
	for format := oldestFormat; format <= int(newest); format++ {
		known := label{Format: format, Cluster: l.Cluster, Node: l.Node}.summed()
		if l.Format == format || l.Sum == known.Sum {
			return true
		}
	}
	return false
}

func (l label) write(files vfs.FS, dir string) error {
	encoded, _ := json.Marshal(l) // strings and integers always encode
	return writeFile(files, dir, labelFile, encoded)
}

func labelOf(version cluster.Version, clusterID string, id cluster.NodeID) label {
	return label{Format: int(version), Cluster: clusterID, Node: id}.summed()
}

// Format makes dir the directory of a founding node of a new cluster. Only this
// founds one: a node that starts on an empty directory looks for its peers.
func Format(files vfs.FS, dir, clusterID string, id cluster.NodeID, genesis *cluster.Map) error {
	if _, err := files.Stat(files.PathJoin(homeOf(files, dir), labelFile)); err == nil {
		return fmt.Errorf("%s already belongs to a node", dir)
	}
	if err := labelOf(genesis.Version, clusterID, id).write(files, dir); err != nil {
		return err
	}
	env := pebbledb.Env{FS: files, Dir: dir, Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) }}
	log, err := raftlog.Open(env.In(logDir), 1<<20)
	if err != nil {
		return err
	}
	consensus.Found(log, id, genesis)
	if err := errors.Join(log.Close(), replica.Found(env, id, genesis)); err != nil {
		return err
	}
	return markReplicated(files, dir, genesis)
}

// readLabel returns a directory's label to a build whose latest version is newest. It fails with fs.ErrNotExist if there is none,
// and with pebbledb.ErrDamaged only if the directory may be set aside.
func readLabel(files vfs.FS, dir string, newest cluster.Version) (got label, err error) {
	path := files.PathJoin(dir, labelFile)
	f, err := files.Open(path)
	if err != nil {
		return got, err
	}
	encoded, err := io.ReadAll(f)
	if err = errors.Join(err, f.Close()); err != nil {
		return got, err
	}
	if !json.Valid(encoded) {
		return got, pebbledb.Damaged(fmt.Errorf("%s is not JSON", path))
	}
	_ = json.Unmarshal(encoded, &got) // a field of another type stays zero, which fails below
	switch {
	case got.Format > int(newest) && got == got.summed():
		return got, fmt.Errorf("%w: %s is in %w, since the upgrade to version %d has been finalized, and this build speaks versions up to %d; "+
			"it has been left as it is: start the node with the later build", ErrTooOld, dir, ErrUnknownFormat, got.Format, newest)
	case !got.knownFormat(newest):
		return got, fmt.Errorf("%s is in %w (format %d; this version of Readgate reads formats %d to %d), and has been left as it is: run the version that wrote it",
			dir, ErrUnknownFormat, got.Format, oldestFormat, newest)
	case got != got.summed():
		return got, pebbledb.Damaged(fmt.Errorf("%s fails its checksum", path))
	}
	return got, nil
}

// ErrUnknownFormat is the error for a directory that this build cannot read.
var ErrUnknownFormat = errors.New("an unknown format")

// CheckFormat fails if dir holds a node's data in a format that is unknown to a build whose latest version is newest. It changes nothing.
// Start checks this too, so it is for callers that write to the directory before that.
func CheckFormat(files vfs.FS, dir string, newest cluster.Version) error {
	if _, err := readLabel(files, homeOf(files, dir), newest); errors.Is(err, ErrUnknownFormat) {
		return err
	}
	return nil // any other fault is Start's to deal with
}

// An Inspection is what a directory shows before it is opened.
type Inspection struct {
	Unlabelled bool // it is no node's yet
	Earlier    bool // it is of a version that this build cannot speak, and a start would convert it
	Replicated bool // its cluster is known to have other nodes
}

// Inspect looks at a directory, and changes nothing. Any fault is Start's to deal with.
func Inspect(files vfs.FS, dir string) Inspection {
	dir = homeOf(files, dir)
	got, err := readLabel(files, dir, cluster.NewestVersion)
	return Inspection{errors.Is(err, fs.ErrNotExist), err == nil && got.Format < int(cluster.OldestVersion), isReplicated(files, dir)}
}

// claim labels a directory that has no label, or one of a version that the build cannot speak. It refuses one that
// is another's. It returns the version that the node is to speak.
func claim(cfg *Config) (cluster.Version, error) {
	files, dir := cfg.FS, cfg.Dir
	got, err := readLabel(files, dir, cfg.Version)
	version := max(cluster.OldestVersion, cluster.Version(got.Format))
	//sim:plant new-build-relabels insert version = cfg.Version
	want := labelOf(version, cfg.ClusterID, cfg.ID)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return version, want.write(files, dir)
	case errors.Is(err, pebbledb.ErrDamaged):
		return 0, fmt.Errorf("%w (if the directory is that of node %d, deleting this file mends it)", err, want.Node)
	case err != nil:
		return 0, err
	case got.Cluster != want.Cluster || got.Node != want.Node:
		return 0, fmt.Errorf("%s belongs to node %d of cluster %s, not node %d of cluster %s", dir, got.Node, got.Cluster, want.Node, want.Cluster)
	case got.Format < want.Format:
		return version, want.write(files, dir)
	}
	return version, syncNames(files, dir) // the start that wrote the label may have been killed before it did
}

// openLog opens the log in a node's directory.
func openLog(env pebbledb.Env, cacheBytes int) (*raftlog.Log, error) {
	log, err := raftlog.Open(env.In(logDir), cacheBytes)
	if err != nil {
		return nil, err
	}
	if len(log.Remembered()) == 0 {
		salvage(log, env)
	}
	return log, nil
}

func exists(files vfs.FS, path string) bool {
	_, err := files.Stat(path)
	return err == nil
}

// writeFile makes a file durably, whole or not at all, and its directory if need be.
func writeFile(files vfs.FS, dir, name string, content []byte) error {
	return writeFileFor(files, dir, name, func(string) []byte { return content })
}

// writeFileFor is writeFile for content that describes the new file, which is still at a path of its own.
func writeFileFor(files vfs.FS, dir, name string, content func(path string) []byte) error {
	if err := pebbledb.MakeDir(files, dir, 0o700); err != nil {
		return err
	}
	path := files.PathJoin(dir, name)
	f, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(content(path + ".new"))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return durable.Rename(files, dir, name+".new", name)
}

// syncNames makes a directory's own name durable, and the names in it.
func syncNames(files vfs.FS, dir string) error {
	return errors.Join(pebbledb.SyncDir(files, dir), pebbledb.SyncDir(files, files.PathDir(dir)))
}
