//go:build !linux

package memory

func preferHugeHeap(int64) {}

// PreferHugePages does nothing on this system.
func PreferHugePages([]byte) {}

// Touch does nothing on this system.
func Touch([]byte) {}
