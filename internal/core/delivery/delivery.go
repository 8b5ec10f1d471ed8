// Package delivery holds the states of one answer that shows reads, from their record to the last news of it.
//
// A read counts against its session as soon as it is recorded. It helps the session only once its answer has been
// delivered: it then permits a write (rule 6) and replaces older reads (rule 4). This package decides when that is.
// It has no clock and does nothing itself. The caller reports facts, and each state names the step to take next.
//
//	Recorded ─▶ Overdue ─▶ Ready ─▶ Unproved ─▶ Written ─▶ Announced ─▶ Settled ─▶ Delivered
//	               │         │          │                                  │
//	               │         ├▶ Stalled ├────────────▶ TakenBack ◀─────────┘
//	               ▼         ▼     ▼    ▼
//	               ──────── Failed ──────
//
// A prompt answer skips Overdue, and one that needs no proof skips Unproved.
//
// # Invariants
//
//  1. A read's last record is at most timing.PromptAnswer older than the start of its answer's last write. So a commit that
//     arrived while the answer waited is not excused by it (rule 11), and one that follows the answer retires it (rule 8).
//  2. A read is announced only after all of its answer has been written, and is settled only after that.
//  3. An answer that needs proof helps only after its client has shown that it took it.
//
// # Why the simpler ways fail
//
// A write that succeeds proves nothing, and neither does TCP's acknowledgement: a kernel acknowledges what its
// program never reads. The proof is that the client closes in good order, since a kernel that is told to close
// with bytes unread sends a reset, or that it sends another request, unless that was pipelined.
//
// Asking every answer for that proof would cost a connection for each fetch. So it is asked for only where a stale
// read is at stake, or the session has lost an answer before. Any other answer helps at once, and is taken back on bad news.
package delivery

import (
	"time"

	"readgate/internal/base/assert"
	"readgate/internal/base/timing"
)

// A State says how far an answer has come, and what to do next.
type State uint8

// The states. The last three are final.
const (
	Recorded  State = iota // compose the answer, and call Begin just before its last write
	Overdue                // record its reads again, and call RecordedAgain
	Ready                  // make the last write, and call Wrote
	Stalled                // that write was held up: record the reads again, and call RecordedAgain
	Unproved               // wait for its fate, and call End
	Written                // announce its fetches, and call Announced
	Announced              // settle its reads as delivered, and call Settled
	Settled                // wait for its fate, and call End
	Delivered              // nothing is left to do
	Failed                 // settle its reads as failed
	TakenBack              // tell the log that the client never took it
)

// A Write is how an answer's last write went.
type Write uint8

// The ways.
const (
	Whole  Write = iota
	HeldUp       // it is whole, but left over timing.MaxBlindSpell after it began
	Broken       // it failed, or the client had hung up
)

// A Fate is what became of an answer after its last write.
type Fate uint8

// The fates.
const (
	Unknown Fate = iota // the connection showed nothing, and will not
	Taken               // the client closed in good order, or sent a request that was not pipelined
	Reset               // the client reset the connection
	Lost                // the client's host never acknowledged it
)

// A Route is how an answer travels.
type Route struct {
	// Download is set if the answer is too large for one write, so that all but its end has been written already.
	Download bool
	// Proxied is set if an HTTP proxy takes it. A proxy resets connections that it has read to the end.
	Proxied bool
}

// An Answer is the state of one answer. The zero value is Recorded, and needs no proof.
type Answer struct {
	state      State
	needsProof bool
	route      Route
}

// State returns how far the answer has come.
func (a *Answer) State() State { return a.state }

// NeedsProof reports whether the answer must ask its client to close the connection.
func (a *Answer) NeedsProof() bool { return a.needsProof }

// RequireProof says that the answer's reads may help only once its client has shown that it took it.
func (a *Answer) RequireProof() {
	assert.That(a.state == Recorded, "proof is asked for before the answer is complete")
	a.needsProof = true
}

// Withhold says that the answer will not show its reads' content after all.
func (a *Answer) Withhold() State { return a.move(Recorded, Failed) }

// Begin says that only the last write is left, and that it will not have to wait. The age is that of the oldest read's record.
func (a *Answer) Begin(age time.Duration, route Route) State {
	if a.route = route; route.Download || age > timing.PromptAnswer {
		return a.move(Recorded, Overdue)
	}
	return a.move(Recorded, Ready)
}

// RecordedAgain says whether the reads' second record is in the log.
//
// A stalled answer fails in either case. Its client has it already, so the client's next commit may come
// before that record and not retire it. Such a read must permit nothing.
func (a *Answer) RecordedAgain(recorded bool) State {
	switch {
	case a.state == Stalled:
		return a.move(Stalled, Failed)
	case recorded:
		return a.move(Overdue, Ready)
	}
	return a.move(Overdue, Failed)
}

// Wrote says how the last write went.
func (a *Answer) Wrote(w Write) State {
	switch {
	case w == Broken:
		return a.move(Ready, Failed)
	case w == HeldUp:
		return a.move(Ready, Stalled)
	case a.needsProof:
		return a.move(Ready, Unproved)
	}
	return a.move(Ready, Written)
}

// Announced says that the sequencer is being told of the answer's fetches.
func (a *Answer) Announced() State { return a.move(Written, Announced) }

// Settled says that the log is being told of the delivery.
func (a *Answer) Settled() State {
	if a.needsProof { // it has had its fate
		return a.move(Announced, Delivered)
	}
	return a.move(Announced, Settled)
}

// End gives the answer its fate, which was seen some time after its last write.
func (a *Answer) End(fate Fate, after time.Duration) State {
	if a.state == Unproved {
		return a.move(Unproved, [...]State{Unknown: Failed, Taken: Written, Reset: TakenBack, Lost: TakenBack}[fate])
	}
	if fate == Lost || fate == Reset && after <= a.DroppableFor() && !a.route.Proxied {
		return a.move(Settled, TakenBack)
	}
	return a.move(Settled, Delivered)
}

// DroppableFor returns for how long after a settled answer a reset may mean that the client dropped it.
func (a *Answer) DroppableFor() time.Duration {
	if a.route.Download {
		return timing.DownloadDroppedWithin
	}
	return timing.DroppedWithin
}

func (a *Answer) move(from, to State) State {
	assert.That(a.state == from, "an answer's steps come in their order")
	a.state = to
	return to
}
