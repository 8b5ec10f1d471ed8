package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/storage/pebbledb"
)

// A highWater is a file with the number of the last record, and that number's complement.
// Without it a log whose end has been cut off would pass for one whose last write was torn.
//
// It is written once the record is durable, and synced only when the log opens. So a loss
// of power may leave it behind, but never ahead. Nor can that remove it, since it is made
// before the first record; or garble it, since it lies within one sector.
type highWater struct {
	file vfs.File
	buf  [highWaterBytes]byte
}

// TallyFile is its name.
const TallyFile = "tally"

const highWaterBytes = 16

// openHighWater checks a log whose last record has the given number, and then durably notes
// that number. If the log fails the check nothing changes, so it will fail again.
func openHighWater(env pebbledb.Env, last uint64, wasSynced bool) (t highWater, err error) {
	path := env.FS.PathJoin(env.Dir, TallyFile)
	if _, err := env.FS.Stat(path); errors.Is(err, fs.ErrNotExist) && last > 0 {
		return t, pebbledb.Damaged(err)
	}
	if t.file, err = env.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return t, err
	}
	if err = t.check(last, wasSynced); err == nil {
		err = errors.Join(t.set(last), t.file.Sync(), pebbledb.SyncDir(env.FS, env.Dir))
	}
	if err != nil {
		return t, errors.Join(fmt.Errorf("%s: %w", path, err), t.file.Close())
	}
	return t, nil
}

func (t *highWater) set(number uint64) error {
	binary.BigEndian.PutUint64(t.buf[:], number)
	binary.BigEndian.PutUint64(t.buf[8:], ^number)
	_, err := t.file.WriteAt(t.buf[:], 0)
	return err
}

// check fails if the log has gone beyond its last record, or may have.
func (t *highWater) check(last uint64, wasSynced bool) error {
	var found [highWaterBytes]byte
	if _, err := t.file.ReadAt(found[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	switch number := binary.BigEndian.Uint64(found[:]); {
	case found == [highWaterBytes]byte{} && !wasSynced:
		return nil
	case number != ^binary.BigEndian.Uint64(found[8:]):
		return pebbledb.Damaged(errors.New("it is blank or garbled"))
	case number > last:
		return pebbledb.Damaged(fmt.Errorf("the log ends at record %d, and had reached %d", last, number))
	}
	return nil
}
