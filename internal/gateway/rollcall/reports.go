package rollcall

// This file has a node's reports to the leader's register, and the summaries that come back; see package register.
// An idle cluster sends neither. A busy node's ride with its submissions, and any other answers the leader's calls.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/cluster"
	"readgate/internal/core/register"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

const (
	// maxChanges bounds a report, so that a flood's flags hold up no leader.
	maxChanges = 1 << 11
	// hurriedGap lies between two reports that ride, while commits wait for them.
	hurriedGap = 2 * time.Millisecond
	// A node whose input has been held back for heldBackAfter reads its sockets for each report that commits wait for.
	heldBackAfter = 2 * timing.MaxAskedTick
)

// A summary is a register.Summary as this node has had it. It is never changed.
type summary struct {
	register.Summary
	came    time.Duration
	ceiling ceiling
}

// reporting is the state of a node's reports. Its times count as the table's do.
type reporting struct {
	incarnation uint64
	summary     atomic.Pointer[summary] // never nil
	wantedUntil atomic.Int64
	filed       atomic.Int64 // the time that the latest mark stands for
	isLooking   atomic.Bool
	// hasNews is set from when the node hears of a doubt until that is in a report.
	hasNews atomic.Bool

	mu               sync.Mutex
	term             uint64
	serial, editions uint64
	edition          edition
	// Submissions have had the changes before ridden. Those before owed may have hearsay, which the leader is to have though no commit wants marks.
	ridden, owed uint64
	// These are when a report last rode, asked for a summary, went by itself, and did so to await marks.
	rode, asked, sent, awaited time.Duration
	looked                     time.Duration // when the node last began to read all its sockets
	final                      cluster.Stamp // as in register.Mark, and when it was found
	floors                     floors
	// known has the positions of the latest summaries. A node that has stopped serving has no other way to place its mark.
	known protocol.Timeline
}

// hasRegister reports whether the cluster's version has one.
func (r *Roll) hasRegister() bool { return r.directory.Version() >= 10 }

// wantMarks says that a commit has use for them.
func (r *Roll) wantMarks(now time.Time) {
	if until := r.table.Since(now) + register.WantedFor/2; until-time.Duration(r.reporting.wantedUntil.Load()) > register.MarkEvery {
		r.reporting.wantedUntil.Store(int64(until))
	}
}

// noteNews has the node report soon, whether or not a commit wants its mark.
func (r *Roll) noteNews() {
	r.reporting.hasNews.Store(true)
	r.waiting.wakeAnyway()
}

// isWanted reports whether some node has lately had a commit, as far as this one knows.
func (r *Roll) isWanted(now time.Duration) bool {
	s := r.reporting.summary.Load()
	return now < time.Duration(r.reporting.wantedUntil.Load()) || s.Wanted && now-s.came < register.WantedFor/2
}

// MarkLag returns how far in the past the node's latest mark lies, or 0 while no commit wants one.
func (r *Roll) MarkLag() time.Duration {
	if now, filed := r.table.Since(time.Now()), r.reporting.filed.Load(); filed != 0 && r.isWanted(now) {
		return now - time.Duration(filed)
	}
	return 0
}

// follow reports whether a term is the latest. It requires the lock.
func (own *reporting) follow(term uint64) bool {
	if term > own.term {
		own.term, own.edition.number, own.floors = term, 0, floors{}
		if own.owed > own.edition.taken {
			own.hasNews.Store(true)
		}
	}
	return term == own.term
}

// makeReport requires the lock. It begins with the changes that no submission has had, if it is to ride, or else with those that the leader may lack.
func (r *Roll) makeReport(rides bool) *register.Report {
	own, now := &r.reporting, time.Now()
	own.serial++
	p := &register.Report{Node: r.self, Incarnation: own.incarnation, Term: own.term, Serial: own.serial, Made: r.table.Since(now)}
	if at := r.table.Flagger.FiledThrough(now); !at.IsZero() {
		own.filed.Store(int64(r.table.Since(at)))
		p.Filed, p.FiledAt = max(r.sequencer.ReachedBy(at), own.known.ReachedBy(r.table.Since(at))), own.floors.at(r.table.Since(at))
		if own.final.Time == 0 || p.Made-own.final.Time >= register.MarkEvery/2 {
			own.final = cluster.Stamp{Position: r.undoables.final(now, p.Filed), Time: p.Made}
		}
	}
	p.Final, p.Looked = min(own.final.Position, p.Filed), max(p.FiledAt, own.floors.at(own.looked))
	hasNews := own.hasNews.Swap(false)
	r.gatherFlags(now)
	e := &own.edition
	if p.Edition, p.From = e.number, e.taken; rides {
		p.From = max(p.From, own.ridden)
	}
	p.Changes = e.untaken[p.From-e.taken:]
	if p.More = len(p.Changes) > maxChanges; p.More {
		//sim:probe flags reported in pages
		p.Changes = p.Changes[:maxChanges]
	}
	if rides {
		own.ridden = p.From + uint64(len(p.Changes))
	}
	if hasNews {
		own.owed = e.end()
	}
	p.Since, p.Wanted = r.knowsSince(), p.Made < time.Duration(own.wantedUntil.Load())
	return p
}

// ask has a report ask for a summary, and say what the node's requests await. It requires the lock.
func (r *Roll) ask(p *register.Report) {
	own := &r.reporting
	if p.Asks, own.asked = true, p.Made; r.waiting.any() {
		var known ceiling
		if s := own.summary.Load(); s.Term == own.term {
			known = s.ceiling
		}
		p.Awaits = max(1, known.at(r.waiting.latest()))
	}
}

// AppendReport implements submit.Reporter.
func (r *Roll) AppendReport(buf []byte, term uint64, isTicking bool) []byte {
	own, now := &r.reporting, r.table.Since(time.Now())
	isAwaited, hasNews := r.waiting.any(), own.hasNews.Load()
	if !r.hasRegister() || !r.isWanted(now) && !hasNews {
		return buf
	}
	own.mu.Lock()
	defer own.mu.Unlock()
	isHurried, gap := isAwaited || own.summary.Load().Hurried, register.MarkEvery
	if isHurried || hasNews {
		gap = hurriedGap
	}
	if !own.follow(term) || now-own.rode < gap && own.edition.number != 0 {
		return buf
	}
	p := r.makeReport(true)
	if own.rode, p.Rides = p.Made, isTicking && isHurried; isAwaited || hasNews || p.Made-own.asked >= register.MarkEvery {
		r.ask(p)
	}
	if isHurried && p.Made-time.Duration(own.filed.Load()) > heldBackAfter && own.isLooking.CompareAndSwap(false, true) {
		go func() {
			defer own.isLooking.Store(false)
			r.look()
		}()
	}
	return wire.Append(buf, p)
}

// look has the node read its sockets.
func (r *Roll) look() {
	began := time.Now()
	ctx, cancel := context.WithTimeout(r.running, timing.RollCallWait)
	defer cancel()
	//sim:plant report-does-not-look skip
	r.table.AwaitEntered(ctx)
	if own := &r.reporting; ctx.Err() == nil {
		own.mu.Lock()
		defer own.mu.Unlock()
		own.looked = max(own.looked, r.table.Since(began))
	}
}

// sendReport sends one by itself, to the leader of a term. isUncalled is set unless that has asked for it.
func (r *Roll) sendReport(leader string, term uint64, isUncalled bool) {
	own := &r.reporting
	own.mu.Lock()
	defer own.mu.Unlock()
	if !own.follow(term) {
		return
	}
	p := r.makeReport(false)
	if isUncalled {
		if own.sent = p.Made; r.waiting.any() || p.Made-own.asked >= timing.RetellEvery {
			r.ask(p)
		}
		if p.Awaits != 0 {
			own.awaited = p.Made
		}
	}
	r.endpoint.NotifyWith(transport.Now, leader, rpc.Report, p)
}

// onCall does not wait for a goroutine, unless the node has to read its sockets.
func (r *Roll) onCall(from string, k *register.Call) {
	switch s := r.takeSummary(k.Receipt, k.Summary); {
	case s == nil, !k.Asks:
	case s.Hurried:
		go func() {
			r.look()
			r.sendReport(from, s.Term, false)
		}()
	default:
		r.sendReport(from, s.Term, false)
	}
}

// TakeSummary implements submit.Reporter.
func (r *Roll) TakeSummary(receipt register.Receipt, encoded []byte) { r.takeSummary(receipt, encoded) }

// takeSummary returns nil unless it is for this process, and from the latest leader.
func (r *Roll) takeSummary(receipt register.Receipt, encoded []byte) *summary {
	own, s := &r.reporting, &summary{came: r.table.Since(time.Now())}
	if receipt.Incarnation != own.incarnation || wire.Unmarshal(encoded, &s.Summary) != nil {
		return nil
	}
	own.mu.Lock()
	defer own.mu.Unlock()
	if !own.follow(s.Term) {
		return nil
	}
	if e := &own.edition; receipt.Edition == e.number && receipt.Lacks && receipt.Has == 0 && e.taken > 0 { // it has dropped them
		e.number = 0
	} else if receipt.Edition == e.number {
		e.drop(receipt.Has)
	}
	heard, last := reading{s.came, s.Now.Time}, own.summary.Load()
	own.floors.add(heard)
	own.known.Add(cluster.Stamp{Position: s.Now.Position, Time: s.came})
	own.known = own.known[max(0, len(own.known)-len(own.floors.ring)):]
	if last.Term == s.Term {
		s.ceiling = last.ceiling
	}
	s.ceiling = s.ceiling.lower(ceiling{receipt.Made, receipt.Came}, heard)
	if last.Term < s.Term || last.Now.Time <= s.Now.Time {
		own.summary.Store(s)
		r.waiting.wake()
		r.expectSummary(s.Wanted)
	}
	return s
}

// usableSummary returns the latest, or nil if that is not of the present leader. Its age does not matter, since marks stay true.
func (r *Roll) usableSummary() *summary {
	if s := r.reporting.summary.Load(); s.Era != 0 {
		if leader, _ := r.directory.Leader(); s.Term >= leader.Term {
			return s
		}
	}
	return nil
}

// EndEra says that the leader no longer stands by the summaries of one.
func (r *Roll) EndEra(era uint64) {
	own := &r.reporting
	own.mu.Lock()
	defer own.mu.Unlock()
	if s := *own.summary.Load(); s.Era == era {
		s.Era = 0
		own.summary.Store(&s)
	}
}
