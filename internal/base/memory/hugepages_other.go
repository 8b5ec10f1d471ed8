//go:build !linux

package memory

func preferHugePages(int64) Heap { return Heap{} }

func populate(_, _ uintptr) bool { return false }
