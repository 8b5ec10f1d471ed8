package pebbledb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage to its manifest for a torn write, opens at an earlier version, and deletes
// the tables that this does not name. It takes a missing directory for a new database. So flushes
// are counted twice: under a key, and afterwards in a file beside the database's directory.
// A database whose count is below the file's has lost what it had made durable.

// FlushesSuffix makes the name of that file from the directory's.
const FlushesSuffix = ".flushes"

// flushesKey must lie outside every range that the database's user scans or deletes.
var flushesKey = []byte{0xff, 0xff}

// A Flusher flushes one database, and counts. It is safe for concurrent use.
type Flusher struct{ mu sync.Mutex }

// Flush makes all writes so far durable, and their loss something that Open notices.
func (f *Flusher) Flush(env Env, db *pebble.DB) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	count, err := flushesIn(db)
	if err != nil {
		return err
	}
	encoded := binary.BigEndian.AppendUint64(nil, count+1)
	if err := errors.Join(db.Set(flushesKey, encoded, pebble.NoSync), db.Flush()); err != nil {
		return err
	}
	file, err := env.FS.OpenReadWrite(env.Dir+FlushesSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.BigEndian.AppendUint64(encoded, ^(count+1)), 0)
	if err = errors.Join(err, file.SyncData(), file.Close()); err == nil && count == 0 {
		err = SyncDir(env.FS, env.FS.PathDir(env.Dir))
	}
	return err
}

func flushesIn(db *pebble.DB) (uint64, error) {
	value, found, err := Get(db, flushesKey)
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), err
}

// flushesBeside returns the file's count. One that is missing, as before format 6, or garbled proves nothing.
func flushesBeside(env Env) (uint64, error) {
	file, err := env.FS.Open(env.Dir + FlushesSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	found, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil || len(found) != 16 || binary.BigEndian.Uint64(found) != ^binary.BigEndian.Uint64(found[8:]) {
		return 0, err
	}
	return binary.BigEndian.Uint64(found), nil
}

// checkFlushes fails if the database has lost a flush, or values. It changes nothing.
func checkFlushes(env Env, options *pebble.Options) error {
	made, err := flushesBeside(env)
	if made == 0 {
		return err
	}
	if _, err := env.FS.Stat(env.Dir); err != nil {
		return Classify(err)
	}
	options = options.Clone()
	options.ReadOnly = true
	db, err := pebble.Open(env.Dir, options)
	if err != nil {
		return Classify(err)
	}
	kept, err := flushesIn(db)
	if err = errors.Join(err, checkValueFiles(env, db), db.Close()); err == nil && kept < made {
		return Damaged(fmt.Errorf("its manifest ends at flush %d, and had reached %d", kept, made))
	}
	return err
}
