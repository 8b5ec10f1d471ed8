package world

import (
	"bufio"
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
	"readgate/internal/verify/sim/kernel"
)

// A real client cannot know when its request reached a host, or what became of an answer that it never had, so the
// checker gives a server the benefit of that doubt. Here the traces of the connections tell, and this file adds
// them to the history. It excuses the windows that docs/design/delivery.md states, and nothing that the product says of itself.

// checkOptions is strict if there are no faults.
func (w *world) checkOptions() check.Options {
	if w.faults == nil {
		forgets := w.config.SessionBytes < 1<<30
		prunes := w.settings.MaxReads < 10_000 || forgets
		return check.Options{Strict: true, Evicts: w.config.MemoryBytes <= 4<<20 || w.grown, Prunes: prunes, Forgets: forgets, KeepsRecord: w.keepsRecord()}
	}
	return check.Options{Evicts: true}
}

// exchanges returns the run's reads, commits and resets, in order of their start.
func (w *world) exchanges() (all []*exchange) {
	for _, conn := range w.dialed {
		w.witness(conn)
		all = append(all, conn.exchanges...)
	}
	slices.SortStableFunc(all, func(a, b *exchange) int { return cmp.Compare(a.StartNanos, b.StartNanos) })
	markReplays(all)
	w.markVague(all)
	dateByBrokenPosts(all)
	return w.spellOutFeeds(slices.DeleteFunc(all, func(x *exchange) bool { return x.Kind == notice }))
}

// historyOf returns the ops of some exchanges. It gives a 5xx to those that are to count as having failed.
func (w *world) historyOf(exchanges []*exchange, failed func(*exchange) bool) (ops []history.Op) {
	for _, x := range exchanges {
		for _, glance := range x.glances {
			glance.Session, glance.StartNanos, glance.EndNanos = x.Session, x.StartNanos, x.EndNanos
			ops = append(ops, glance)
		}
		switch ops = append(ops, *x.Op); {
		case x.Kind > history.List:
		case failed(x):
			ops[len(ops)-1].Status = http.StatusBadGateway
		case !x.undelivered && (x.mayBeTakenBack || !x.taken):
			ops = append(ops, w.standInFor(x))
		}
	}
	return ops
}

// check holds the run's history to the contract. It then uses what no client could know of the answers that it never had.
func (w *world) check() *check.Report {
	exchanges := w.exchanges()
	ops := w.historyOf(exchanges, func(*exchange) bool { return false })
	w.reached["writes predicted afterwards"] = w.contents.predict(ops)
	report := check.Ops(w.header(), ops, w.checkOptions())
	if w.logf("%v", report); !report.OK() {
		w.failf("%s", report.Violations[0].Kind)
	}
	w.countExcuses(report, exchanges)
	w.checkConsumers(exchanges)
	// An answer that never left its node helps no commit.
	w.checkAccepts(w.historyOf(exchanges, func(x *exchange) bool { return x.undelivered }), func(v check.Violation) bool {
		return v.Kind == check.StaleAccepted || v.Kind == check.UnreadAccepted
	})
	// One that its client never read ends no stale read (rule 4), though it may permit a write until it is taken back.
	w.checkAccepts(w.historyOf(exchanges, func(x *exchange) bool { return !x.taken && !x.seemsTaken }), func(v check.Violation) bool {
		return v.Kind == check.StaleAccepted && strings.Contains(v.String(), "went stale")
	})
	return report
}

func (w *world) checkAccepts(ops []history.Op, counts func(check.Violation) bool) {
	for _, v := range check.Ops(w.header(), ops, w.checkOptions()).Violations {
		if counts(v) {
			w.failf("%v", v)
		}
	}
}

// standInFor returns the read that is left of one that has been taken back. It helps no commit, and is stale if any read could be.
func (w *world) standInFor(x *exchange) history.Op {
	op := history.Op{Kind: x.Kind, Session: x.Session, Shard: x.Shard, StartNanos: x.StartNanos, EndNanos: x.EndNanos, Status: http.StatusBadGateway}
	if x.Kind == history.List { // which has no version to be 0
		op.StartNanos, op.Part = w.began.UnixNano(), x.Part
	}
	return op
}

// witness adds to a connection's exchanges what its trace shows.
func (w *world) witness(conn *connection) {
	trace := conn.Trace()
	output := bytes.NewReader(trace.Output)
	in := bufio.NewReaderSize(output, 512)
	for i, x := range conn.exchanges {
		response, body, whole := x.receive(in)
		end := len(trace.Output) - output.Len() - in.Buffered()
		first, _ := trace.Arrivals.Of(x.from)
		begun, _ := trace.Reads.Of(x.to - 1)
		if x.arrived, x.begun = first.At, begun.At; whole {
			last, _ := trace.Writes.Of(end - 1)
			x.written = last.At
		}
		head, _ := trace.Reads.Of(x.headTo - 1)
		if x.opened = head.At; i > 0 {
			if ahead := conn.exchanges[i-1].written; ahead.After(x.opened) && !x.opened.IsZero() {
				x.opened = ahead
			}
			conn.exchanges[i-1].seemsTaken = !w.seenPipelined(conn.exchanges[i-1], x)
		}
		switch {
		case x.Kind > history.List:
			w.witnessArrival(x, trace)
		case !whole:
			x.undelivered = true
		default:
			x.PendingNanos = max(x.StartNanos, w.nanosOf(w.recordedAfter(x)))
			if almost, _ := trace.Writes.Of(end - len("}\r\n\r\n")); x.Kind == history.Get && len(body) > kernel.MaxUnsentBytes {
				x.PendingNanos = max(x.PendingNanos, w.nanosOf(almost.At)) // a large answer is recorded again before its last byte
			}
			x.excuse(answeredEarly, func(op *history.Op) { op.PendingNanos = max(op.PendingNanos, w.nanosOf(x.written)-1) })
			if sent := (history.Op{Kind: x.Kind, Part: x.Part}); !x.taken {
				hungUp := !trace.HungUp.IsZero() && x.written.Sub(trace.HungUp) > w.blindFor(x)
				if x.undelivered = hungUp || x.breaksOff; !x.undelivered {
					w.decode(&sent, &x.request, response, body)
					x.undelivered = sent.Status != history.NoAnswer && !shows(&sent) || sent.Status == http.StatusNotModified && x.headers == ifAbsent
				}
			}
		}
	}
}

// seenPipelined reports whether a node must have seen that a request came before the answer ahead of it was complete.
func (w *world) seenPipelined(ahead, x *exchange) bool {
	return ahead.written.Sub(x.arrived) > w.blindFor(ahead) || !x.arrived.After(ahead.begun)
}

// witnessArrival notes by when a commit or a reset has to count as arrived, and whether it can have done anything.
func (w *world) witnessArrival(x *exchange, trace kernel.Trace) {
	if look, ok := trace.Reads.Of(x.from); ok {
		// The kernel keeps only the time of the last of the packets that came before the node looked.
		joined := min(look.LastPacket.Sub(x.arrived), timing.MaxJoinedGap)
		x.PendingNanos = w.nanosOf(x.arrived.Add(joined + timing.MaxDatingError))
		x.excuse(datedLate, func(op *history.Op) { op.PendingNanos = min(op.PendingNanos, w.nanosOf(x.arrived)) })
	}
	if x.Take != nil && x.taken { // its answer is a read too, which counts from its end at the latest
		x.PendingNanos = min(x.PendingNanos, x.EndNanos)
	}
	abandoned := x.Key == "" && !trace.HungUp.IsZero() && x.begun.Sub(trace.HungUp) > time.Millisecond
	if !x.taken && (x.begun.IsZero() || abandoned) && (x.Kind == history.Commit || x.Key == "") {
		x.Status = http.StatusRequestTimeout // which applies nothing, though it may date a retry
	}
}

// recordedAfter returns the earliest time at which a fetch may count as answered: the start of its last round
// of Raft. That is timing.PromptAnswer before its last write, or longer where the round before was as slow, or half as slow near the deadline.
func (w *world) recordedAfter(x *exchange) time.Time {
	took := x.written.Sub(x.begun)
	if w.faults == nil && x.Kind == history.Get && took <= timing.PromptAnswer { // it has one record, and a roll call tells when it was written
		return x.written.Add(-w.blindFor(x))
	}
	round := took / 2
	if took > time.Second {
		round = took * 2 / 3
	}
	return x.written.Add(-timing.PromptAnswer - round - w.blindFor(x))
}

// nanosOf converts a time that any host's clock has told.
func (w *world) nanosOf(t time.Time) int64 { return w.began.UnixNano() + int64(t.Sub(w.began)) }

// blindFor returns how long before an answer's last write its node may have taken its last look at the connection, and not have noticed.
// Simulated code takes no time, so the node can have stalled between the two only if a stall ended at the instant of that write.
func (w *world) blindFor(x *exchange) time.Duration {
	const pollAge = 200 * time.Microsecond
	if w.stallEnds[w.nanosOf(x.written)] {
		return timing.MaxBlindSpell + pollAge
	}
	return pollAge
}
