package consensus

import "time"

// A host that withholds a leader's cores for a few milliseconds at a time makes no heartbeat late, and yet can halve the cluster's rate.
// The kernel counts that time as stolen. Its share of the time that was wanted stays with the host when the lead moves,
// so even a laden leader gives way for it. The figures are in journal/bugs/starved-leader-keeps-the-lead.md.
const (
	// A node is starved from starvedPercent on, and an heir must lose under half as much.
	starvedPercent = 35
	starvedFor     = 3 * time.Second
)

// A hunger is what the node last reported of its host.
type hunger struct{ percent int }

func (h hunger) starved() bool { return h.percent >= starvedPercent }

func (h hunger) exceeds(heirPercent int) bool { return h.starved() && h.percent > 2*heirPercent }
