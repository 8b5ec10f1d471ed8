package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"readgate/bench/internal/rig"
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
