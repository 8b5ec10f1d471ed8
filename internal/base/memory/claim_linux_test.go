package memory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestClaimFollowsTheDataAndChangesNothing(t *testing.T) {
	const heapBytes, dataBytes = 32 * claimStepBytes, 4 * claimStepBytes
	space, err := unix.Mmap(-1, 0, heapBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(space) }()
	start := uintptr(unsafe.Pointer(&space[0]))
	if space[0] = 7; !populate(start, 1) {
		t.Skip("this kernel cannot populate pages")
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		Heap{start, heapBytes}.Claim(ctx, func() int64 { return dataBytes })
	})
	pages, backed := make([]byte, heapBytes/unix.Getpagesize()), 0
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, heapBytes, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, page := range pages {
		backed += int(page&1) * unix.Getpagesize()
	}
	// A huge page may reach beyond the last step.
	if want := heapPerDataByte * dataBytes; backed < want || backed > want+claimStepBytes || space[0] != 7 {
		t.Errorf("%d bytes are backed, want %d; the first is %d", backed, want, space[0])
	}
}
