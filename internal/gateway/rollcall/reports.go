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

// A reporter makes a node's reports. Its times count as the table's do.
type reporter struct {
	*Roll
	incarnation uint64
	summary     atomic.Pointer[summary] // never nil
	wantedUntil atomic.Int64
	filed       atomic.Int64 // the time that the latest mark stands for
	isLooking   atomic.Bool
	// hasNews is set from when the node hears of a doubt until that is in a report.
	hasNews atomic.Bool

	making           sync.Mutex // guards the rest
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

// wantMarks says that a commit has use for them.
func (r *reporter) wantMarks(now time.Time) {
	if until := r.table.Since(now) + register.WantedFor/2; until-time.Duration(r.wantedUntil.Load()) > register.MarkEvery {
		r.wantedUntil.Store(int64(until))
	}
}

// noteNews has the node report soon, whether or not a commit wants its mark.
func (r *reporter) noteNews() {
	r.hasNews.Store(true)
	r.waiting.wakeAnyway()
}

// isWanted reports whether some node has lately had a commit, as far as this one knows.
func (r *reporter) isWanted(now time.Duration) bool {
	s := r.summary.Load()
	return now < time.Duration(r.wantedUntil.Load()) || s.Wanted && now-s.came < register.WantedFor/2
}

// MarkLag returns how far in the past the node's latest mark lies, or 0 while no commit wants one.
func (r *Roll) MarkLag() time.Duration {
	if now, filed := r.table.Since(time.Now()), r.reporter.filed.Load(); filed != 0 && r.reporter.isWanted(now) {
		return now - time.Duration(filed)
	}
	return 0
}

// follow reports whether a term is the latest. It requires the lock.
func (r *reporter) follow(term uint64) bool {
	if term > r.term {
		r.term, r.edition.number, r.floors = term, 0, nil
		if r.owed > r.edition.taken {
			r.hasNews.Store(true)
		}
	}
	return term == r.term
}

// makeReport requires the lock. It begins with the changes that no submission has had, if it is to ride, or else with those that the leader may lack.
func (r *reporter) makeReport(rides bool) *register.Report {
	now := time.Now()
	r.serial++
	p := &register.Report{Node: r.self, Incarnation: r.incarnation, Term: r.term, Serial: r.serial, Made: r.table.Since(now)}
	if at := r.table.Flagger.FiledThrough(now); !at.IsZero() {
		r.filed.Store(int64(r.table.Since(at)))
		p.Filed, p.FiledAt = max(r.sequencer.ReachedBy(at), r.known.ReachedBy(r.table.Since(at))), r.floors.at(r.table.Since(at))
		if r.final.Time == 0 || p.Made-r.final.Time >= register.MarkEvery/2 {
			r.final = cluster.Stamp{Position: r.undoables.final(now, p.Filed), Time: p.Made}
		}
	}
	p.Final, p.Looked = min(r.final.Position, p.Filed), max(p.FiledAt, r.floors.at(r.looked))
	hasNews := r.hasNews.Swap(false)
	r.gatherFlags(now)
	e := &r.edition
	if p.Edition, p.From = e.number, e.taken; rides {
		p.From = max(p.From, r.ridden)
	}
	p.Changes = e.untaken[p.From-e.taken:]
	if p.More = len(p.Changes) > maxChanges; p.More {
		//sim:probe flags reported in pages
		p.Changes = p.Changes[:maxChanges]
	}
	if rides {
		r.ridden = p.From + uint64(len(p.Changes))
	}
	if hasNews {
		r.owed = e.end()
	}
	p.Since, p.Wanted = r.knowsSince(), p.Made < time.Duration(r.wantedUntil.Load())
	return p
}

// ask has a report ask for a summary, and say what the node's requests await. It requires the lock.
func (r *reporter) ask(p *register.Report) {
	if p.Asks, r.asked = true, p.Made; r.waiting.any() {
		var known ceiling
		if s := r.summary.Load(); s.Term == r.term {
			known = s.ceiling
		}
		p.Awaits = max(1, known.at(r.waiting.latest()))
	}
}

// AppendReport implements submit.Reporter.
func (r *reporter) AppendReport(buf []byte, term uint64, isTicking bool) []byte {
	now := r.table.Since(time.Now())
	isAwaited, hasNews := r.waiting.any(), r.hasNews.Load()
	if !r.hasRegister() || !r.isWanted(now) && !hasNews {
		return buf
	}
	r.making.Lock()
	defer r.making.Unlock()
	isHurried, gap := isAwaited || r.summary.Load().Hurried, register.MarkEvery
	if isHurried || hasNews {
		gap = hurriedGap
	}
	if !r.follow(term) || now-r.rode < gap && r.edition.number != 0 {
		return buf
	}
	p := r.makeReport(true)
	if r.rode, p.Rides = p.Made, isTicking && isHurried; isAwaited || hasNews || p.Made-r.asked >= register.MarkEvery {
		r.ask(p)
	}
	if isHurried && p.Made-time.Duration(r.filed.Load()) > heldBackAfter && r.isLooking.CompareAndSwap(false, true) {
		go func() {
			defer r.isLooking.Store(false)
			r.look(timing.RollCallWait)
		}()
	}
	return wire.Append(buf, p)
}

// look has the node read its sockets, for some time at most.
func (r *reporter) look(limit time.Duration) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(r.running, limit)
	defer cancel()
	//sim:plant report-does-not-look skip
	r.table.AwaitEntered(ctx)
	if ctx.Err() == nil {
		r.making.Lock()
		defer r.making.Unlock()
		r.looked = max(r.looked, r.table.Since(began))
	}
}

// sendReport sends one by itself, to the leader of a term. isUncalled is set unless that has asked for it.
func (r *reporter) sendReport(leader string, term uint64, isUncalled bool) {
	r.making.Lock()
	defer r.making.Unlock()
	if !r.follow(term) {
		return
	}
	p := r.makeReport(false)
	if isUncalled {
		r.waiting.hasGrown.Store(false)
		if r.sent = p.Made; r.waiting.any() || p.Made-r.asked >= timing.RetellEvery {
			r.ask(p)
		}
		if p.Awaits != 0 {
			r.awaited = p.Made
		}
	}
	r.endpoint.NotifyWith(transport.Now, leader, rpc.Report, p)
}

// onCall does not wait for a goroutine, unless the node has to read its sockets.
func (r *reporter) onCall(from string, k *register.Call) {
	switch s := r.takeSummary(k.Receipt, k.Summary); {
	case s == nil, !k.Asks:
	case s.Hurried:
		go func() {
			r.look(timing.RollCallWait / 2) // after all of that the leader would count the node as out
			r.sendReport(from, s.Term, false)
		}()
	default:
		r.sendReport(from, s.Term, false)
	}
}

// TakeSummary implements submit.Reporter.
func (r *reporter) TakeSummary(receipt register.Receipt, encoded []byte) {
	r.takeSummary(receipt, encoded)
}

// takeSummary returns nil unless it is for this process, and from the latest leader.
func (r *reporter) takeSummary(receipt register.Receipt, encoded []byte) *summary {
	s := &summary{came: r.table.Since(time.Now())}
	if receipt.Incarnation != r.incarnation || wire.Unmarshal(encoded, &s.Summary) != nil {
		return nil
	}
	r.making.Lock()
	defer r.making.Unlock()
	if !r.follow(s.Term) {
		return nil
	}
	if e := &r.edition; receipt.Edition == e.number && receipt.Lacks && receipt.Has == 0 && e.taken > 0 { // it has dropped them
		e.number = 0
	} else if receipt.Edition == e.number {
		e.drop(receipt.Has)
	}
	heard, last := reading{s.came, s.Now.Time}, r.summary.Load()
	r.floors.add(heard)
	r.known.Add(cluster.Stamp{Position: s.Now.Position, Time: s.came})
	if last.Term == s.Term {
		s.ceiling = last.ceiling
	}
	s.ceiling = s.ceiling.lower(ceiling{receipt.Made, receipt.Came}, heard)
	if last.Term < s.Term || last.Now.Time <= s.Now.Time {
		r.summary.Store(s)
		r.waiting.wake()
		r.teller.expectSummary(s.Wanted)
	}
	return s
}

// usableSummary returns the latest, or nil if that is not of the present leader. Its age does not matter, since marks stay true.
func (r *reporter) usableSummary() *summary {
	if s := r.summary.Load(); s.Era != 0 {
		if leader, _ := r.directory.Leader(); s.Term >= leader.Term {
			return s
		}
	}
	return nil
}

// endEra says that the leader no longer stands by the summaries of one.
func (r *reporter) endEra(era uint64) {
	r.making.Lock()
	defer r.making.Unlock()
	if s := *r.summary.Load(); s.Era == era {
		s.Era = 0
		r.summary.Store(&s)
	}
}
