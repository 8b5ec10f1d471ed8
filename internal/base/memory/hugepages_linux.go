package memory

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for the heap to be backed by huge pages. A node touches
// gigabytes at random, so with small pages much of its time goes to page walks.
//
// Most systems give huge pages only where they are asked for, and Go does not ask.
// But it never unmaps its heap, and it reuses low addresses first: advice given to
// one large object, which is never touched, stays with all that later takes its place.
func preferHugePages(heapBytes int64) (heap Heap) {
	func() {
		space := make([]byte, heapBytes)
		_ = unix.Madvise(space, unix.MADV_HUGEPAGE) // without it the node is only slower
		heap = Heap{uintptr(unsafe.Pointer(unsafe.SliceData(space))), heapBytes}
		runtime.KeepAlive(space)
	}()
	debug.FreeOSMemory()
	return heap
}

// populate backs some pages without changing what they hold, and reports whether the system can.
func populate(start, bytes uintptr) bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, start&^uintptr(unix.Getpagesize()-1), bytes, unix.MADV_POPULATE_WRITE)
	return errno == 0
}
