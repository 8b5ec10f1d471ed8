package cores

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readHost returns zeros if the kernel does not tell, and then no core counts as idle.
func readHost() (h hostTimes) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return h
	}
	stat, _ := proc.Stat()
	for core, t := range stat.CPU {
		if allowed.IsSet(int(core)) {
			h.idle += t.Idle + t.Iowait
			h.stolen += t.Steal
			h.all += t.Idle + t.Iowait + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
		}
	}
	return h
}
