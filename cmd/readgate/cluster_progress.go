package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// stillAfter is how long a removal or a drain may show no change before the command says so.
const stillAfter = 30 * time.Second

// progressLines prints the state of a node whose work is moving to others, whenever that changes or has long stood still.
type progressLines struct {
	out    io.Writer
	shown  string
	since  time.Time
	warned bool
}

func (p *progressLines) show(line string, now time.Time) {
	switch {
	case line != p.shown:
		*p = progressLines{out: p.out, shown: line, since: now}
		fmt.Fprintln(p.out, line)
	case !p.warned && now.Sub(p.since) >= stillAfter:
		p.warned = true
		fmt.Fprintf(p.out, "Nothing has changed for %v. A large partition takes longer, but none moves to a full disk, or while most of its replicas are down: see readgate cluster status.\n", stillAfter)
	}
}

// obstacleToRemoval returns a sentence on why the work of a node that is leaving cannot move, or "".
func obstacleToRemoval(s *node.Status) string {
	if s.Leader == cluster.NoNode {
		return "The cluster has no leader."
	}
	able, remedies := 0, []string{"join another"}
	for _, m := range s.Nodes {
		switch {
		case m.Leaving:
		case m.Drained:
			remedies = append(remedies, fmt.Sprintf("run readgate cluster drain %d --undo", m.ID))
		case !m.Up || m.Stopping:
			remedies = append(remedies, fmt.Sprint("start node ", m.ID))
		default:
			able++
		}
	}
	if able >= s.Replicas {
		return describeLastHolders(s)
	}
	return fmt.Sprintf("Too few nodes can take over, so the removal waits: %s.", strings.Join(remedies, ", or "))
}
