package pebbledb

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"readgate/internal/base/wait"
)

// A value that has been overwritten or deleted stays in its table until a compaction meets its successor,
// and in its file of values until enough of all those files is garbage.

// wipeLookEvery is how often Wipe looks whether the files have gone.
const wipeLookEvery = 250 * time.Millisecond

var errNoRoom = errors.New("the disk has no room to rewrite the database")

// A Wiper rids a database's files of such values.
type Wiper struct{ wiping atomic.Bool }

// Attach changes the options with which the database is to be opened.
func (w *Wiper) Attach(options *pebble.Options) *pebble.Options {
	usual := options.Experimental.ValueSeparationPolicy
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		policy := usual()
		policy.RewriteMinimumAge = math.MinInt64 // a file from before the clock went back is younger than 0
		if w.wiping.Load() {
			policy.TargetGarbageRatio = 0
		}
		return policy
	}
	return options
}

// Wipe returns once no file has a value that the database had replaced before the call. It compacts the ranges between some keys one at a time.
func (w *Wiper) Wipe(ctx context.Context, env Env, db *pebble.DB, keys [][]byte) error {
	w.wiping.Store(true)
	defer w.wiping.Store(false)
	for i := range keys[1:] {
		if err := checkRoom(env, db, keys[i], keys[i+1]); err != nil {
			return err
		}
		if err := db.Compact(ctx, keys[i], keys[i+1], false); err != nil {
			return err
		}
	}
	files, err := env.FS.List(env.Dir)
	files = slices.DeleteFunc(files, func(name string) bool {
		return !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, valuesSuffix)
	})
	// A file that is still being written is neither whole nor gone at first.
	for err == nil {
		var whole map[string]bool
		if whole, err = wholeFiles(db); err != nil {
			break
		}
		files = slices.DeleteFunc(files, func(name string) bool {
			_, missing := env.FS.Stat(env.FS.PathJoin(env.Dir, name))
			return whole[name] || errors.Is(missing, fs.ErrNotExist)
		})
		if len(files) == 0 {
			return SyncDir(env.FS, env.Dir)
		}
		wait.For(ctx, wipeLookEvery)
		err = ctx.Err()
	}
	return err
}

// pin returns the database's present version, which nothing frees until the iterator is closed.
// It is generic since the version's type is internal to Pebble.
func pin[Version comparable](db *pebble.DB, current func() Version) (Version, *pebble.Iterator, error) {
	for {
		version := current()
		iterator, err := db.NewIter(nil)
		if err != nil || current() == version {
			return version, iterator, err
		}
		if err := iterator.Close(); err != nil {
			return version, nil, err
		}
	}
}

func checkRoom(env Env, db *pebble.DB, from, to []byte) error {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(from, to))
	if err != nil {
		return err
	}
	disk, unknown := env.FS.GetDiskUsage(env.Dir)
	var bytes, largest uint64
	for _, table := range slices.Concat(levels...) {
		bytes += table.Size
	}
	version, pinned, err := pin(db, db.DebugCurrentVersion)
	if err != nil {
		return err
	}
	for file := range version.BlobFiles.All() {
		largest = max(largest, file.Physical.Size)
	}
	if err = pinned.Close(); err == nil && unknown == nil && disk.AvailBytes < 2*(bytes+largest) {
		return errNoRoom
	}
	return err
}

// wholeFiles returns the names of the tables that are in use, and of the files of values that have no garbage.
func wholeFiles(db *pebble.DB) (map[string]bool, error) {
	version, pinned, err := pin(db, db.DebugCurrentVersion)
	if err != nil {
		return nil, err
	}
	whole, used := map[string]bool{}, map[uint64]uint64{}
	for _, level := range &version.Levels {
		for table := range level.All() {
			whole[table.TableBacking.DiskFileNum.String()+".sst"] = true
			for _, reference := range table.BlobReferences {
				used[uint64(reference.FileID)] += reference.ValueSize
			}
		}
	}
	for file := range version.BlobFiles.All() {
		whole[file.Physical.FileNum.String()+valuesSuffix] = used[uint64(file.FileID)] >= file.Physical.ValueSize
	}
	return whole, pinned.Close()
}
