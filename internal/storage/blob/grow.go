package blob

import (
	"errors"
	"syscall"
)

// A sync of a file that has grown must also store which blocks it has taken, and costs half as much again. So files grow in steps.
//
// Most stores only reserve a step, and a sync must still mark its blocks as written. A log's sync is in every request's wait,
// and its files are soon used again, so it fills the step with zeros. Zeros are no record, and neither is what a reused file holds.

const (
	// In the largest segments a step of zeros is 256 KiB, which adds little to the sync that stores it.
	zeroedSteps = 128
	// Zeros double the bytes. A log whose step would not last for this many writes is busy, and its disk needs those more.
	minWritesPerStep = 4
	// The largest segments are reserved up to 2, 8 and 32 MiB. A file in more pieces needs a block to list them, which each sync must write.
	firstReservedShare, reservedGrowth = 16, 4
)

// zeros are written in parts. Linux caches a file in units as large as its first writes, and each later sync goes through a whole unit.
var zeros [4 * pageBytes]byte

// grow readies the active file for a write of some size, and for those after it.
func (w *writer) grow(bytes int64) error {
	end, step := w.usedBytes+bytes, max(pageBytes, w.opts.SegmentBytes/zeroedSteps)
	switch {
	case end <= w.writtenBytes:
		return nil
	case w.opts.Sequential && bytes < max(pageBytes, step/minWritesPerStep):
		return w.zero(end, min(end+step, w.opts.SegmentBytes))
	case end <= w.reservedBytes:
		return nil
	}
	w.reservedBytes = max(end, min(max(w.opts.SegmentBytes/firstReservedShare, reservedGrowth*end), w.opts.SegmentBytes))
	err := w.file.Preallocate(w.usedBytes, w.reservedBytes-w.usedBytes)
	if errno, is := errors.AsType[syscall.Errno](err); is && errno != syscall.EIO { // only a failing disk is sure to fail the write too
		return nil
	}
	return err
}

func (w *writer) zero(from, to int64) error {
	for w.writtenBytes = from; w.writtenBytes < to; {
		n, err := w.file.WriteAt(zeros[:min(int64(len(zeros)), to-w.writtenBytes)], w.writtenBytes)
		if w.writtenBytes += int64(n); err != nil {
			return err
		}
	}
	return nil
}
