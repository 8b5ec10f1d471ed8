package rollcall

// Doubts are rare, so most commits need not ask for them. While commits are being made, each node keeps sending the leader a mark:
// a position, and a flag for each doubt that it has from before then. The leader answers with a tally of all the latest marks.
// A copy bears on a commit only if it came before the session's last change. So a node whose mark has passed that change, and
// has no flag for the commit, has already given its answer.
//
// A mark has all its flags, and stays true. So it may be lost, repeated or sent to any node, and a flag is cleared
// by a later mark's lack of it. A mark that is late or missing costs a question to its node. See journal/marks.md.
//
// This file has a node's own marks, tally.go the leader's part, and shortlist.go what a commit makes of them.

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	// markEvery lies between a node's marks in a small cluster; see markGap.
	markEvery = 25 * time.Millisecond
	// markBehind is how far in the past a mark lies at least, so that the commits which are served promptly need no flags.
	// It lies up to maxMarkBehind in the past while the nodes would have over youngFlags for commits that came since then.
	markBehind, maxMarkBehind = 15 * time.Millisecond, 240 * time.Millisecond
	youngFlags                = 1 << 9
	// marksWantedFor is how long the nodes go on after the last commit that could have used their marks.
	marksWantedFor = 2 * time.Second
	// The nodes share maxFlags for their marks, though each may have minFlags. The rest go into archives.
	maxFlags, minFlags = 1 << 11, 1 << 5
	// archiveGap, times the flags in a node's archive, lies before its next. One that has any is renewed after archiveLasts.
	archiveGap   = 50 * time.Microsecond
	archiveLasts = time.Minute
)

// markGap returns the time between a node's marks. Up to twice the usual, it keeps the leader to a thousand a second.
func markGap(nodes int) time.Duration {
	return min(max(time.Duration(nodes)*time.Millisecond, markEvery), 2*markEvery)
}

// An archive has flags that are too many to send each time, in order. A message leaves them out if its receiver has the ID.
type archive struct {
	id    uint64 // 0 if there are none
	flags []arrival.Flag
	bytes []byte // has them too, so that each message only copies it
}

const flagBytes = 4

func (a *archive) Fields(c *wire.Codec) {
	wire.Int(c, &a.id)
	if c.Bytes(&a.bytes); c.Reading() && len(a.bytes) > 0 {
		a.flags = make([]arrival.Flag, len(a.bytes)/flagBytes)
		for i := range a.flags {
			a.flags[i] = arrival.Flag(binary.LittleEndian.Uint32(a.bytes[i*flagBytes:]))
		}
		a.bytes = nil // which is the frame's. No archive is passed on as it came
	}
}

func archiveOf(flags []arrival.Flag) archive {
	if len(flags) == 0 {
		return archive{}
	}
	bytes := make([]byte, 0, flagBytes*len(flags))
	for _, flag := range flags {
		bytes = binary.LittleEndian.AppendUint32(bytes, uint32(flag))
	}
	return archive{xxh3.Hash(bytes) | 1, flags, bytes}
}

// sentTo returns the archive for a receiver that has the one with some ID.
func (a archive) sentTo(has uint64) archive {
	if has == a.id {
		a.flags, a.bytes = nil, nil
	}
	return a
}

// fill undoes sentTo, and reports false if the flags are not to be had.
func (a *archive) fill(has archive) bool {
	if a.id == has.id {
		a.flags = has.flags
	}
	return a.id == 0 || len(a.flags) > 0
}

// A reach is what one node's mark vouches for.
type reach struct {
	node cluster.NodeID
	// Whatever came to the node before the order had reached upTo is decided or flagged.
	upTo readgate.Position
	// Its fetches up to final can no longer be taken back, or have been.
	final readgate.Position
}

func (r *reach) Fields(c *wire.Codec) {
	wire.Int(c, &r.node)
	wire.Int(c, &r.upTo)
	behind := r.upTo - r.final // which is shorter
	if wire.Int(c, &behind); c.Reading() {
		r.final = r.upTo - behind
	}
}

type mark struct {
	reach
	incarnation uint64
	since       readgate.Position // as in Findings
	flags       []arrival.Flag
	archive     archive
	has         uint64 // the ID of the archive in the node's tally
	wanted      bool   // the node has lately had use for a tally

	came time.Time // to the leader
}

func (m *mark) Fields(c *wire.Codec) {
	m.reach.Fields(c)
	wire.Int(c, &m.incarnation)
	wire.Int(c, &m.since)
	wire.Ints(c, &m.flags)
	m.archive.Fields(c)
	wire.Int(c, &m.has)
	c.Bool(&m.wanted)
}

// marking is a node's part in all that. Its times count as the table's do.
type marking struct {
	tally atomic.Pointer[tally] // never nil
	// The node itself has use for marks until wantedUntil, and some node may until sendUntil.
	wantedUntil, sendUntil atomic.Int64
	woken                  chan struct{}
	markedAt               atomic.Int64 // the time that its latest mark stands for, or 0 while none is wanted

	// mu keeps the archive in step with the table's list of the flags that it lacks.
	mu      sync.Mutex
	archive archive

	// Only sendMarks uses these.
	archived time.Time
	// known has the positions of the latest tallies. A node that serves nobody has no other way to place its mark.
	known protocol.Timeline
}

// wantMarks says that a commit has use for them.
func (r *Roll) wantMarks(now time.Time) {
	if until := r.table.Since(now) + marksWantedFor; until-time.Duration(r.marking.wantedUntil.Load()) > markEvery {
		r.marking.wantedUntil.Store(int64(until))
		r.keepMarking()
	}
}

// keepMarking has the node send marks for a while.
func (r *Roll) keepMarking() {
	now := r.table.Since(time.Now())
	if until := r.marking.sendUntil.Swap(int64(now + marksWantedFor)); time.Duration(until) <= now {
		select {
		case r.marking.woken <- struct{}{}:
		default:
		}
	}
}

// sendMarks makes no traffic in an idle cluster. A node that has stopped is asked, and that starts it again.
func (r *Roll) sendMarks(incarnation uint64) {
	for {
		select {
		case <-r.marking.woken:
		case <-r.running.Done():
			return
		}
		r.marking.markedAt.Store(int64(r.table.Since(time.Now())))
		for r.directory.Version() >= 9 && r.isBefore(&r.marking.sendUntil) {
			began := time.Now()
			m := r.mark(began)
			m.incarnation, m.wanted = incarnation, r.isBefore(&r.marking.wantedUntil)
			if r.send(m); !wait.For(r.running, max(markEvery/5, markGap(r.nodes())-time.Since(began))) {
				return
			}
		}
		r.marking.markedAt.Store(0)
	}
}

func (r *Roll) isBefore(until *atomic.Int64) bool {
	return r.table.Since(time.Now()) < time.Duration(until.Load())
}

// mark vouches for what the node has filed. It looks at the table after that time is known, so a request is in one or behind the other.
func (r *Roll) mark(now time.Time) *mark {
	m, own := &mark{reach: reach{node: r.self}}, &r.marking
	at := r.table.Flagger.FiledThrough(now.Add(-markBehind))
	if at.IsZero() {
		return m
	}
	own.mu.Lock()
	defer own.mu.Unlock()
	at, reached, flags, fits := r.flagFewEnough(now, at)
	final := r.undoables.final(now, reached)
	fits = fits && len(flags) <= max(minFlags, maxFlags/r.nodes())
	if age := now.Sub(own.archived); !fits && age >= archiveGap*time.Duration(len(own.archive.flags)) || own.archive.id != 0 && age >= archiveLasts {
		//sim:probe flags archived
		own.archive, own.archived = archiveOf(r.table.Flagger.Archive(now)), now
		//sim:plant archive-has-no-flags insert own.archive = archive{}
		flags, fits = nil, true
	}
	m.archive = own.archive
	if flags = r.takeBacks.appendFlags(r.inFlight.appendFlags(flags)); fits && len(flags) <= maxFlags {
		//sim:plant mark-has-no-flags insert flags = nil
		m.upTo, m.final, m.flags = reached, final, flags
		//sim:plant mark-hides-restart skip
		m.since = r.knowsSince()
		own.markedAt.Store(int64(r.table.Since(at)))
	}
	return m
}

// flagFewEnough places a mark at some time, or before it if that spares many flags. Every node is sent those of all, and a commit
// that is merely slow would push its node's into an archive. But a session that has changed since the mark must ask the node.
func (r *Roll) flagFewEnough(now, latest time.Time) (at time.Time, reached readgate.Position, flags []arrival.Flag, ok bool) {
	flagBefore := func(behind time.Duration) int {
		if at = now.Add(-behind); at.After(latest) {
			at = latest
		}
		reached = max(r.sequencer.ReachedBy(at), r.marking.known.ReachedBy(r.table.Since(at)))
		flags, ok = r.table.Flagger.Flags(now, at, reached)
		return len(flags)
	}
	if few := youngFlags / r.nodes(); flagBefore(markBehind) > few {
		few += flagBefore(maxMarkBehind)
		for behind := markBehind; flagBefore(behind) > few && behind < maxMarkBehind; {
			behind *= 2
		}
	}
	return at, reached, flags, ok
}

func (r *Roll) nodes() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return 1 + len(r.others())
}

// send waits for the answer, so that at most one archive is on its way in each direction.
func (r *Roll) send(m *mark) {
	leader, alive := r.directory.Leader()
	if !alive {
		return
	}
	last, t := r.marking.tally.Load(), &tally{asked: time.Now()}
	m.archive, m.has = m.archive.sentTo(last.taken), last.archive.id
	if r.endpoint.Call(r.running, timing.AskTimeout, hubOf(r, leader), rpc.Tally, m, t) != nil {
		return
	}
	if !t.archive.fill(last.archive) { // without which the tally vouches for nobody
		t.archive = last.archive
		for i, own := range t.reaches {
			t.reaches[i] = reach{node: own.node}
		}
	}
	known := &r.marking.known
	known.Add(cluster.Stamp{Position: t.position, Time: r.table.Since(time.Now())})
	if *known = (*known)[max(0, len(*known)-int(2*maxMarkBehind/markEvery)):]; t.wanted {
		r.keepMarking()
	}
	r.losses.mu.Lock()
	defer r.losses.mu.Unlock()
	r.marking.tally.Store(r.withoutLost(t))
}

// MarkLag returns how far in the past the node's latest mark lies, or 0 while no commit wants one.
func (r *Roll) MarkLag() time.Duration {
	if at := r.marking.markedAt.Load(); at != 0 {
		return r.table.Since(time.Now()) - time.Duration(at)
	}
	return 0
}

// appendFlags adds those of the sessions that have any item.
func (b *bySession[T]) appendFlags(flags []arrival.Flag) []arrival.Flag {
	b.mu.Lock()
	defer b.mu.Unlock()
	for session := range b.all {
		flags = append(flags, arrival.Tag{ID: session}.Flag())
	}
	return flags
}
