package main

import (
	"context"
	"fmt"
)

const (
	consensusPackage = "readgate/internal/consensus"
	gatewayPackage   = "readgate/internal/gateway"
	replicaPackage   = "readgate/internal/replica"
	raftlogPackage   = "readgate/internal/storage/raftlog"
	sequencerPackage = "readgate/internal/core/sequencer"
	sessionPackage   = "readgate/internal/core/session"
)

// reachedPrefix starts a line of a run's output that is to be counted.
const reachedPrefix = "reached: "

// A probe counts how often a rare path runs, to show that the simulation gets there.
type probe struct{ name, pkg, anchor string }

var probes = []probe{
	{"stale view refreshed", gatewayPackage, "case sequencer.Behind:\n"},
	{"checks refreshed", gatewayPackage, "case sequencer.Moved:\n"},
	{"blob staged again", gatewayPackage, "case sequencer.Restage:\n"},
	{"read older than the window", sequencerPackage, "if r.AsOf < s.writes.horizon {\n"},
	{"fetch not yet in a ledger", gatewayPackage, "case sequencer.Unheard:\n"},
	{"read shed", gatewayPackage, "answer.Status == sequencer.Shed {\n"},
	{"partition copied", replicaPackage, "copied, feed := r.at.index, s.Peer.Feed()\n"},
	{"replica behind the cut", replicaPackage, "case errors.Is(err, consensus.ErrCut):\n"},
	{"blob repaired", replicaPackage, "stored := make(chan error, 1)\n"},
	{"blob swept", replicaPackage, "&& !m.Partitions[partition].Holds(s.Self.ID):\n"},
	{"history trimmed", replicaPackage, "keys, freed = append(keys, bytes.Clone(key)), freed+chain.bytes\n"},
	{"fingerprint of a session made", replicaPackage, "s.Forgettable(r.cutoff) {\n\t\tif r.delete(r.key(sessions, id[:]...)); s.Pruned() {\n"},
	{"fingerprint reset", replicaPackage, "if r.marked(id, s) {\n"},
	{"filter renewed", replicaPackage, "(cluster.MaxPartitions+r.number) {\n"},
	{"session pruned", sessionPackage, "func (s *State) prune() {"},
	{"records merged", sessionPackage, "func mergeOldest(records []record) []record {\n"},
	{"log cut", raftlogPackage, "l.drop(0, int(index+1-l.first()))\n"},
	{"snapshot sent", consensusPackage, "if msg.GetType() == pb.MsgSnap {\n"},
	{"leader elected", consensusPackage, "func openOffice(m *member) *office {\n"},
	{"new seat taken", consensusPackage, "func (p *Peer) takeSeat(seat cluster.Seat, epoch uint64) {\n"},
	{"joint swap proposed", consensusPackage, "NodeId: &seat}\n\t}\n"},
	{"former member's log dropped", consensusPackage, "if p.Log.Discard() {\n"},
	{"old seat resumed", consensusPackage, "func (p *Peer) resume(seat cluster.Seat) {\n"},
	{"old disk noticed", consensusPackage, ".Mark.Before(e.yours) {\n"},
	{"damaged files set aside", "readgate/internal/node", "aside := files.PathJoin(dir, setAsideDir)\n"},
}

// probeEdits leaves out, with a warning, any probe that no longer fits the code.
func (c *campaign) probeEdits(ctx context.Context) (edits []edit) {
	trial := newSources(ctx)
	for _, p := range probes {
		e := after(p.pkg, p.anchor, fmt.Sprintf("println(%q);", reachedPrefix+p.name))
		if err := trial.apply(e); err != nil {
			fmt.Fprintf(c.out, "not counting %q: %v\n", p.name, err)
			continue
		}
		edits = append(edits, e)
	}
	return edits
}
