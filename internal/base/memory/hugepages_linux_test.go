package memory

import (
	"bytes"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func peakResidentBytes(t *testing.T) int64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Maxrss << 10
}

func TestAskingForHugePagesLeavesTheHeapUntouched(t *testing.T) {
	const heapBytes = 1 << 30
	// The end of the heap has then been used, and is free again.
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 8<<20))
	runtime.GC()
	before := peakResidentBytes(t)
	preferHugeHeap(heapBytes)
	if grown := peakResidentBytes(t) - before; grown > heapBytes/2 {
		t.Errorf("it touched %d MiB", grown>>20)
	}
}
