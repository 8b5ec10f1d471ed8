package blob

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestGetCachedLeavesTheDiskToGet(t *testing.T) {
	s, err := Open(Options{FS: vfs.Default, Dir: t.TempDir()})
	check(t, err)
	defer func() { check(t, s.Close()) }()
	put(t, s, 1, 2)
	id, file, buf := testID(1), s.segments[1].file, new([]byte)
	expectCached := func() {
		t.Helper()
		got, err := s.GetCached(id, buf)
		if err != nil || !bytes.Equal(got, body(id)) || &got[0] != &(*buf)[headerBytes] {
			t.Fatalf("the blob is not in the buffer: %v", err)
		}
	}
	expectCached()

	// A read that would wait still starts the disk, which may be done before the kernel gives up.
	var evicted bool
	for try := 0; try < 20 && !evicted; try++ {
		check(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		_, err := s.GetCached(id, buf)
		evicted = errors.Is(err, ErrWouldWait)
	}
	if !evicted {
		t.Skip("this file system keeps its files in memory, or cannot tell what it has there")
	}
	if !holds(t, s, id) {
		t.Fatal("a blob that was not cached has been dropped")
	}
	expectCached()
}
