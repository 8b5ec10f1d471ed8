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
	// They are reserved up to 2, 8 and 32 MiB. A file in more pieces needs a block to list them, which each sync must write.
	firstReservedShare, reservedGrowth = 16, 4
)

// zeros are written in parts. Linux caches a file in units as large as its first writes, and each later sync goes through a whole unit.
var zeros [4 * pageBytes]byte

// grow readies the active file for a write of some size, and for those after it.
func (w *writer) grow(bytes int64) error {
	end := w.usedBytes + bytes
	if end <= w.readyBytes {
		return nil
	}
	left := w.opts.SegmentBytes - end
	if !w.opts.Sequential {
		w.readyBytes = end + max(0, min(max(w.opts.SegmentBytes/firstReservedShare, reservedGrowth*end)-end, left))
		err := w.file.Preallocate(w.usedBytes, w.readyBytes-w.usedBytes)
		if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) { // the write may fit even so
			return nil
		}
		return err
	}
	step := min(max(pageBytes, w.opts.SegmentBytes/zeroedSteps), left)
	if bytes >= step { // the next record would outgrow the step too
		return nil
	}
	for w.readyBytes = end; w.readyBytes < end+step; {
		n, err := w.file.WriteAt(zeros[:min(int64(len(zeros)), end+step-w.readyBytes)], w.readyBytes)
		if w.readyBytes += int64(n); err != nil {
			return err
		}
	}
	return nil
}
