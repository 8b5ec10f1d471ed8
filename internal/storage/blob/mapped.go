package blob

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Mapped turns on a trial: blobs are served straight from mapped segments. It shows the most
// that this design could gain, and is not fit for use. A file is never unmapped, so its disk
// is never freed, and damage to it after the first read would reach an answer or end in SIGBUS.
var Mapped = os.Getenv("READGATE_TRIAL_MAPPED") != ""

// view returns e's blob inside the segment's mapping, or nil.
func (s *segment) view(e entry) []byte {
	s.mapOnce.Do(func() {
		if fd := s.file.Fd(); fd != vfs.InvalidFd {
			s.mapping, _ = unix.Mmap(int(fd), 0, 2*defaultSegmentBytes, unix.PROT_READ, unix.MAP_SHARED)
		}
	})
	if e.end() > int64(len(s.mapping)) {
		return nil
	}
	id, data, ok := parseRecord(s.mapping[e.offset:e.end():e.end()], s.salt)
	if !ok || id != e.id {
		return nil
	}
	return data
}
