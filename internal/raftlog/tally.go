package raftlog

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/pebbledb"
)

// A tally is a file with the number of the last record, and that number's complement.
// Without it a log whose end has been cut off would pass for one whose last write was torn.
//
// It is written once the record is durable, and never synced. So it may be behind,
// or unreadable, and then says nothing; but it is never ahead.
type tally struct {
	file vfs.File
	buf  [16]byte
}

func openTally(env pebbledb.Env) (tally, error) {
	file, err := env.FS.OpenReadWrite(env.FS.PathJoin(env.Dir, "tally"), vfs.WriteCategoryUnspecified)
	return tally{file: file}, err
}

func (t *tally) set(number uint64) error {
	binary.BigEndian.PutUint64(t.buf[:], number)
	binary.BigEndian.PutUint64(t.buf[8:], ^number)
	_, err := t.file.WriteAt(t.buf[:], 0)
	return err
}

// check fails if the log is known to have gone beyond its last record.
func (t *tally) check(last uint64) error {
	n, err := t.file.ReadAt(t.buf[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if number := binary.BigEndian.Uint64(t.buf[:]); n == len(t.buf) && number == ^binary.BigEndian.Uint64(t.buf[8:]) && number > last {
		return pebbledb.Damaged(errors.New("the end of the log is missing"))
	}
	return nil
}
