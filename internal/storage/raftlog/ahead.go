package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sync of a file that has grown must also store where its new blocks are, and takes twice as long.
// Reserving the blocks does not help, since each must still be marked as written. So a segment grows in steps
// of zeros, and most records overwrite those. Zeros are no record, and neither is what a reused file holds.

// stepsPerSegment makes a step 256 KiB in the largest segments, which adds little to the sync that stores it.
const stepsPerSegment = 128

// An aheadFS is for a blob store, which appends to a segment with Write.
type aheadFS struct {
	vfs.FS
	segmentBytes int64
}

func (p aheadFS) Unwrap() vfs.FS { return p.FS }

func (p aheadFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := p.FS.OpenReadWrite(name, category, opts...)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &aheadFile{File: f, segmentBytes: p.segmentBytes, fileBytes: info.Size()}, nil
}

type aheadFile struct {
	vfs.File
	segmentBytes, fileBytes, usedBytes int64
}

func (f *aheadFile) Write(p []byte) (int, error) {
	const pageBytes = 4096
	n, err := f.File.Write(p)
	f.usedBytes += int64(n)
	step := min(max(pageBytes, f.segmentBytes/stepsPerSegment), f.segmentBytes-f.usedBytes)
	if err != nil || f.usedBytes <= f.fileBytes || int64(n) >= step { // the next record would outgrow the step too
		return n, err
	}
	f.fileBytes = f.usedBytes + step
	_, err = f.WriteAt(make([]byte, step), f.usedBytes)
	return n, err
}
