package rollcall

// A node that most members do not answer may be cut off from them, and yet be heard by some other node. So it then tells all.

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/net/rpc"
)

// A member is overdue once it has taken leastPatience, and twice as long as usual.
const leastPatience = 20 * time.Millisecond

// callWith tells a peer something, and notes whether a member answers in time.
func (r *teller) callWith(p *peer, news *tidings) error {
	began, isOver := time.Now(), false
	r.mu.Lock()
	patience := max(leastPatience, 2*p.usual)
	r.mu.Unlock()
	overdue := time.AfterFunc(patience, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !isOver && p.isMember && !p.isOverdue {
			p.isOverdue = true
			r.tellAll()
		}
	})
	defer overdue.Stop()
	err := r.endpoint.Call(r.running, timing.AskTimeout, p.address, rpc.Doubts, news, &rpc.None{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if isOver, p.isOverdue = true, err != nil && p.isMember; err == nil {
		p.usual = max(time.Since(began), p.usual-p.usual/8)
	} else if p.isMember {
		r.tellAll()
	}
	return err
}

// widenIfCutOff has all nodes told what most members lack, unless most are answering. It requires r.mu.
func (r *teller) widenIfCutOff(peers []*peer) {
	var told []int
	answering := 0
	if r.isMember() {
		told, answering = append(told, r.forMembers.end()), 1
	}
	for _, p := range peers {
		if !p.isMember {
			continue
		}
		if told = append(told, p.told); !p.isOverdue && !p.silent {
			answering++
		}
	}
	if slices.Sort(told); len(told) > 0 {
		r.settled = max(r.settled, told[(len(told)-1)/2])
	}
	//sim:plant cut-off-node-tells-only-members true
	if 2*answering > len(told) {
		return
	}
	for _, w := range r.forMembers.from(r.settled) {
		if _, isWidened := r.widened.Get(w.Tag); !w.isForAll && (isWidened || !w.isEnd()) {
			//sim:probe doubt told to every node
			r.widened.Put(w.Tag, struct{}{})
			r.forAll.add(w)
		}
	}
	r.settled = r.forMembers.end()
}

// expectSummary has the node find out whom it can reach, if the leader falls silent while marks are wanted. A doubt then goes to all at once.
func (r *teller) expectSummary(isExpected bool) {
	if isExpected {
		r.silence.Reset(timing.RollCallWait)
	} else {
		r.silence.Stop()
	}
}

func (r *teller) probeMembers() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.others() {
		if p.isMember && !p.isProbed && r.hasRegister() {
			p.isProbed = true
			go r.probe(p)
		}
	}
}

// probe calls a member until it answers. It is apart from the telling, which it would hold up.
func (r *teller) probe(p *peer) {
	for {
		err := r.callWith(p, &tidings{report: report{witness: r.witness}})
		r.mu.Lock()
		p.isProbed = err != nil && p.isMember && !p.gone
		goesOn := p.isProbed
		if r.mu.Unlock(); !goesOn || !wait.For(r.running, timing.RetellEvery) {
			return
		}
	}
}
