package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
)

// takePeakMemory returns each node's highest resident memory since the last call, in MiB.
func takePeakMemory(cluster *rig.Cluster) (peaks []int, err error) {
	const resetPeak = "5"
	for _, member := range cluster.Nodes {
		var kibibytes int
		status, readErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", member.PID))
		_, after, _ := strings.Cut(string(status), "VmHWM:")
		_, scanErr := fmt.Sscan(after, &kibibytes)
		peaks = append(peaks, kibibytes>>10)
		err = errors.Join(err, readErr, scanErr, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", member.PID), []byte(resetPeak), 0))
	}
	return peaks, err
}

// evictBodies keeps dropping the segments of a cluster's nodes from the page cache, until ctx ends.
func evictBodies(ctx context.Context, dir string) {
	for wait.For(ctx, time.Second) {
		paths, _ := filepath.Glob(filepath.Join(dir, "*", "blobs", "*.segment")) // the pattern is sound
		for _, path := range paths {
			if file, err := os.Open(path); err == nil { // or it has just been compacted
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				file.Close()
			}
		}
	}
}
