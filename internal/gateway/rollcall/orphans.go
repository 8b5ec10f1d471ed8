package rollcall

// Once a witness is lost, only the members' memories have its doubts, and all of those may restart together. So a member then tells every node.

import (
	"slices"
	"time"

	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
)

// noteLoss is told of each connection that breaks.
func (r *teller) noteLoss(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.others(), func(p *peer) bool { return p.address == address })
	if i < 0 {
		return
	}
	r.peers[i].lost = time.Now()
	if server := event.ServerOf(r.peers[i].node); r.isMember() && r.hasRegister() && !slices.Contains(r.lostWitnesses, server) {
		r.lostWitnesses = append(r.lostWitnesses, server)
		select {
		case r.witnessLost <- struct{}{}:
		default:
		}
	}
}

func (r *teller) isMember() bool {
	m := r.directory.Map()
	return m != nil && m.Node(r.self) != nil && m.Node(r.self).MemberID != 0
}

// widenOrphans has all nodes told what this one has heard from those that it has just lost.
func (r *teller) widenOrphans() {
	now := time.Now()
	r.table.RetellUploads(now)
	heard := arrival.AllHeard(r.table, now)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, d := range heard {
		told, _ := r.passedOn.Get(d.Tag)
		//sim:plant orphan-stays-with-members false
		if name := (orphan{d.Witness, d.Serial}); !d.Logged && slices.Contains(r.lostWitnesses, serverOfWitness(d.Witness)) && !slices.Contains(told, name) {
			//sim:probe lost node's doubt told to every node
			r.passedOn.Put(d.Tag, append(told, name))
			r.forAll.add(word{Doubt: d, since: now})
		}
	}
	r.lostWitnesses = nil
}

// An orphan is one of the doubts with some tag.
type orphan struct{ witness, serial uint64 }

// passOnEnd is for the end of a doubt whose witness was not lost after all.
func (r *teller) passOnEnd(d *arrival.Doubt, ends bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	told, _ := r.passedOn.Get(d.Tag)
	if i := slices.Index(told, orphan{d.Witness, d.Serial}); i >= 0 {
		r.passedOn.Put(d.Tag, slices.Delete(told, i, i+1))
		r.forAll.add(word{Doubt: *d, ends: ends, since: time.Now()})
		r.tellAll()
	}
}
