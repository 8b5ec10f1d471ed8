package rig

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const maxDefaultServerCores = 12

// chooseCPUs fills in the lists of CPUs that no flag gave. It draws only on those
// that this process may use, so a benchmark that is run under taskset stays there.
func (r *Rig) chooseCPUs() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	servers, agents, err := splitCPUs(status.CpusAllowedList, r.serverCores)
	r.ServerCPUs, r.AgentCPUs = cmp.Or(r.ServerCPUs, servers), cmp.Or(r.AgentCPUs, agents)
	return err
}

// splitCPUs gives the first CPUs to the servers, and the rest to the agents.
func splitCPUs(allowed []uint64, serverCores int) (servers, agents string, err error) {
	serverCores = cmp.Or(serverCores, min(maxDefaultServerCores, len(allowed)/2))
	if serverCores < 1 || serverCores >= len(allowed) {
		return "", "", fmt.Errorf("cannot give the servers %d of %d CPUs: they and the agents each need one at least", serverCores, len(allowed))
	}
	names := make([]string, len(allowed))
	for i, cpu := range allowed {
		names[i] = strconv.FormatUint(cpu, 10)
	}
	return strings.Join(names[:serverCores], ","), strings.Join(names[serverCores:], ","), nil
}
