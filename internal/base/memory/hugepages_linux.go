package memory

import (
	"runtime"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"
)

// adviceBytes is the size of the objects through which the advice is given. Go clears a whole
// object if any of its pages has been used before, so one as large as the heap would
// sometimes touch gigabytes.
const adviceBytes = 16 << 20

// preferHugeHeap asks for the heap to be backed by huge pages. A node touches
// its heap at random, so with small pages much of its time goes to page walks.
// It saves 6% of the CPU at the peak; see journal/memory.md.
//
// Most systems give huge pages only where they are asked for, and Go does not ask.
// But it never unmaps its heap, and it reuses low addresses first: advice given to
// large objects, which are never touched, stays with all that later takes their place.
func preferHugeHeap(heapBytes int64) {
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	objects := make([][]byte, heapBytes/adviceBytes)
	for i := range objects {
		objects[i] = make([]byte, adviceBytes)
		PreferHugePages(objects[i])
	}
	runtime.KeepAlive(objects)
}

// PreferHugePages asks for some memory to be backed by huge pages.
func PreferHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // without them the node is only slower
}

// Touch has the system supply the pages of some memory, and changes none of it. That may be unmapped meanwhile.
func Touch(memory []byte) {
	const hugePageBytes = 2 << 20
	for page := range slices.Chunk(memory, hugePageBytes) { // each call holds up any change to the process's mappings
		_ = unix.Madvise(page, unix.MADV_POPULATE_WRITE) // before Linux 5.14 a page's first user waits for it
	}
}
