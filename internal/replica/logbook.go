package replica

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/net/wire"
)

// A logbook is a partition's part of the record of commits: what was decided for its sessions. See package record.
//
// Its invariants are:
//
//  1. It has every entry after its horizon, up to the replica's position. The horizon rises before anything is dropped.
//  2. An entry is in an unsaved sheet until a checkpoint has given it to the database. So whoever looks at
//     the unsaved sheets, then opens the database, and then looks at the horizon, misses nothing unawares.
//  3. A checkpoint has the sheets and the horizon of its place in the log. So a restart and a copy need nothing more.
//
// Like a backlog it is written under Store.backlogs, so a commit costs the log's follower no lock of its own.
type logbook struct {
	// last is no earlier than the last entry.
	last   atomic.Uint64
	tracks [record.Tracks]track
	// horizon is nil once the replica has been closed.
	horizon atomic.Pointer[record.Horizon]

	// oldest is no later than the log time of any saved sheet. Store.collectAll owns it, and dropped.
	oldest  [record.Tracks]time.Duration
	dropped [record.Tracks]readgate.Position
}

// A track is the sheets that no checkpoint has saved yet. A copy of it stays good, since they are only added to.
type track struct {
	open    record.SheetWriter
	logTime time.Duration // of the last entry
	full    []unsavedSheet
	// savedThrough is no earlier than any saved entry, and earlier than any other.
	savedThrough readgate.Position
}

type unsavedSheet struct {
	sheetEnd
	record.Sheet
}

// A sheetEnd describes a sheet's last entry, and ends its key.
type sheetEnd struct {
	record.Horizon
	logTime time.Duration
}

// A logbookState is what a checkpoint has of a logbook, besides sheets.
type logbookState struct {
	horizon record.Horizon
	bytes   [record.Tracks]int64
}

func (s *logbookState) Fields(c *wire.Codec) {
	s.horizon.Fields(c)
	for t := range s.bytes {
		wire.Int(c, &s.bytes[t])
	}
}

// sheetBounds returns the range of a partition's sheets. They last for a time of their own, so they follow the revisions; see revisionBounds.
func sheetBounds(partition int) (lower, upper []byte) {
	lower, upper = revisionBounds(partition)
	return slices.Concat([]byte(afterTables), lower), slices.Concat([]byte(afterTables), upper)
}

// trackKeyBytes is the start that the keys of one track's sheets share.
const trackKeyBytes = 2*len(afterTables) + 2

// appendSheetKey appends the key of a sheet that ends at a position, without its times.
func appendSheetKey(key []byte, partition int, t record.Track, end readgate.Position) []byte {
	return binary.BigEndian.AppendUint64(append(append(key, afterTables+afterTables...), byte(partition), byte(t)), uint64(end))
}

func (e *sheetEnd) appendKey(key []byte, partition int, t record.Track) []byte {
	key = binary.BigEndian.AppendUint64(appendSheetKey(key, partition, t, e.Position), uint64(e.WallMillis))
	return binary.BigEndian.AppendUint64(key, uint64(e.logTime))
}

func sheetEndOf(key []byte) sheetEnd {
	word := func(i int) uint64 { return binary.BigEndian.Uint64(key[trackKeyBytes+8*i:]) }
	return sheetEnd{record.Horizon{Position: readgate.Position(word(0)), WallMillis: int64(word(1))}, time.Duration(word(2))}
}

// loadLogbook begins the record at the checkpoint, if that is from before format 7.
func (r *replica) loadLogbook() {
	l, at := &r.logbook, r.at.stamp.Position
	if r.at.logbook == nil {
		if r.at.logbook = new(logbookState); at > 0 {
			r.at.logbook.horizon = record.Horizon{Position: at, WallMillis: time.Now().UnixMilli()}
		}
	}
	l.horizon.Store(new(r.at.logbook.horizon))
	l.last.Store(uint64(at))
	for t := range l.tracks {
		l.tracks[t].savedThrough = at
	}
}

// raiseHorizon does nothing to a logbook that has been closed.
func (l *logbook) raiseHorizon(to record.Horizon) {
	for old := l.horizon.Load(); old != nil && !l.horizon.CompareAndSwap(old, new(old.Join(to))); {
		old = l.horizon.Load()
	}
}

// expect prefetches what note will touch for a commit.
func (l *logbook) expect() {
	const usualBytes = 96
	for t := range l.tracks {
		s := l.tracks[t].open.Sheet
		prefetch.Room(s[len(s):len(s):min(len(s)+usualBytes, cap(s))])
	}
}

// note enters what the record keeps of an event. The caller holds Store.backlogs.
// Whoever applies or reads an event that is malformed reports that.
func (l *logbook) note(h *event.Header, e *event.Event, sheetBytes int) {
	add := func(t record.Track, kind record.Kind, body []byte) {
		l.tracks[t].add(record.Entry{Position: e.Position, WallMillis: h.WallMillis, Kind: kind, Body: body}, h.Time, sheetBytes)
		l.last.Store(uint64(e.Position))
	}
	switch here := (record.Horizon{Position: e.Position, WallMillis: h.WallMillis}); e.Kind {
	case event.KindCommit:
		summary, readSet := record.SplitBody(e.Body)
		add(record.Decisions, record.KindCommit, summary)
		add(record.ReadSets, record.KindReadSet, readSet)
	case event.KindDecision:
		accepted, key, keyed := event.OutlineDecision(e.Body)
		if accepted && l.last.Load() != uint64(e.Position) { // it was logged before format 7
			l.raiseHorizon(here)
		}
		if keyed {
			add(record.Decisions, record.KindKey, key[:])
		}
		if copies := record.CopiedSet(e.Body); copies != nil {
			add(record.ReadSets, record.KindReadSet, copies)
		}
	case event.KindSpent:
		if spent := new(event.Spent); wire.Unmarshal(e.Body, spent) == nil && len(spent.Retired) > 0 {
			add(record.Decisions, record.KindRetirement, record.EncodeEpochs(spent.Retired))
		}
	case event.KindPrune:
		//sim:plant record-spans-a-loss skip
		if prune := new(event.Prune); wire.Unmarshal(e.Body, prune) == nil && prune.All { // the log may have lost commits
			l.raiseHorizon(here)
		}
	default:
	}
}

func (t *track) add(e record.Entry, logTime time.Duration, sheetBytes int) {
	const headsAndKeyBytes = 32
	if len(t.open.Sheet)+len(e.Body)+headsAndKeyBytes > sheetBytes && e.Position > t.open.Position {
		t.full, t.open = t.sheets(), record.SheetWriter{}
	}
	if t.open.Sheet == nil {
		t.open.Sheet = make(record.Sheet, 0, sheetBytes)
	}
	t.open.Add(e)
	t.logTime = logTime
}

// sheets returns the track's unsaved sheets, with the open one. Only Store.follow may call it, or a caller that holds that up.
func (t *track) sheets() []unsavedSheet {
	if len(t.open.Sheet) == 0 {
		return t.full
	}
	return append(t.full, unsavedSheet{sheetEnd{record.Horizon{Position: t.open.Position, WallMillis: t.open.WallMillis}, t.logTime}, t.open.Sheet})
}

// sheetsPerValue unsaved sheets are saved as one. A search for the latest commits reads a sheet from its start, so those in
// memory are small. Those on disk are large, since the database takes longer to find a small one than a search takes to read it.
const sheetsPerValue = 32

func (b *Budgets) sheetBytes() int { return b.pageBytes() / 4 }

var sheetWriters = sync.Pool{New: func() any { return new(record.SheetWriter) }}

// saveLogbook puts the unsaved sheets in the batch of a checkpoint. forgetSavedSheets follows once that has been committed.
func (r *replica) saveLogbook() {
	l, joined := &r.logbook, sheetWriters.Get().(*record.SheetWriter)
	defer sheetWriters.Put(joined)
	var key [trackKeyBytes + 3*8]byte
	for t := range record.Tracks {
		sheets := l.tracks[t].sheets()
		for i, s := range sheets {
			if joined.Extend(s.Sheet, s.Horizon); i < len(sheets)-1 && len(joined.Sheet) < sheetsPerValue*r.store.sheetBytes() {
				continue
			}
			//sim:plant sheet-not-saved skip if s.Position%7 == 0
			r.set(s.appendKey(key[:0], r.number, t), joined.Sheet)
			r.at.logbook.bytes[t] += recordBytes(len(joined.Sheet))
			*joined = record.SheetWriter{Sheet: joined.Sheet[:0]}
		}
	}
	//sim:plant horizon-not-saved skip
	r.at.logbook.horizon = *l.horizon.Load()
}

func (r *replica) forgetSavedSheets() {
	r.store.backlogs.Lock()
	defer r.store.backlogs.Unlock()
	for t := range r.logbook.tracks {
		r.logbook.tracks[t] = track{savedThrough: readgate.Position(r.logbook.last.Load())}
	}
}
