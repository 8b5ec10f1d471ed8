package room

import "github.com/cockroachdb/pebble/v2/vfs"

// A neededFile is one without which the node cannot go on. A write that ran out of room goes on from where it stopped.
type neededFile struct {
	vfs.File
	files *FS
}

func (f neededFile) Write(data []byte) (written int, _ error) {
	err := f.files.insist(func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	return written, err
}

func (f neededFile) WriteAt(data []byte, offset int64) (written int, _ error) {
	err := f.files.insist(func() error {
		n, err := f.File.WriteAt(data[written:], offset+int64(written))
		written += n
		return err
	})
	return written, err
}

// Preallocate only makes syncs cheaper, so it takes none of the last room. One that failed would keep all that it had found.
func (f neededFile) Preallocate(offset, length int64) error {
	if f.files.isShort(length, 4) {
		return nil
	}
	return f.File.Preallocate(offset, length)
}

// A waivedFile is given up as soon as the disk is full for it, or for a needed one.
type waivedFile struct {
	vfs.File
	files     *FS
	shortages int64 // when it was made
}

func (f waivedFile) Write(data []byte) (int, error) {
	if f.files.shortages.Load() != f.shortages {
		return 0, f.files.putOff()
	}
	n, err := f.File.Write(data)
	return n, f.check(err)
}

func (f waivedFile) Sync() error     { return f.check(f.File.Sync()) }
func (f waivedFile) SyncData() error { return f.check(f.File.SyncData()) }

func (f waivedFile) check(err error) error {
	if isFull(err) {
		return f.files.putOff()
	}
	return err
}
