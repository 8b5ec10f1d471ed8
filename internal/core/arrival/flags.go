package arrival

// A node's mark says that it has flagged every doubt from before some position; see rollcall/marks.go. This file finds those in the table.

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"readgate"
)

const (
	// maxFlagged bounds the entries that are gone through for one mark. With more the node has none, and is asked.
	maxFlagged = 1 << 13
	// maxFlagsHeard bounds the flags for one other process's copies. With more, that process's own mark speaks for them.
	maxFlagsHeard = 128
)

// A Flag says that some node has a doubt with one of the tags that share it.
type Flag uint32

// Flag returns the tag's flag. That of an unidentified copy does not depend on its sender, which the node may yet learn to name differently.
func (t Tag) Flag() Flag {
	if sender, ok := t.SenderOfNotices(); ok {
		return Flag(sender)
	}
	return Flag(binary.LittleEndian.Uint32(t.ID[8:]))
}

// flagging is the part of a Table that only marks need. It requires the table's lock.
type flagging struct {
	heard map[uint64]*heardFlags // by witness
	holds map[*time.Time]struct{}
}

// heardFlags stand for the copies that one process has told of.
type heardFlags struct {
	until map[Flag]time.Duration
	// moreUntil is when the last expires of those for which there was no room.
	moreUntil time.Duration
}

func (f *flagging) noteHeard(d *Doubt, now, until time.Duration) {
	h := f.heard[d.Witness]
	if h == nil {
		f.expire(now)
		h = &heardFlags{until: map[Flag]time.Duration{}}
		f.heard[d.Witness] = h
	}
	if flag := d.Tag.Flag(); len(h.until) < maxFlagsHeard || h.until[flag] != 0 {
		h.until[flag] = until
	} else {
		h.moreUntil = until
	}
}

func (f *flagging) expire(now time.Duration) {
	maps.DeleteFunc(f.heard, func(_ uint64, h *heardFlags) bool {
		maps.DeleteFunc(h.until, func(_ Flag, until time.Duration) bool { return until <= now })
		return len(h.until) == 0 && h.moreUntil <= now
	})
}

// HoldMark is for a request that has come, and of which the node knows nothing yet. No mark passes it until the result is called.
func (t *Table) HoldMark(firstByte time.Time) (release func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.flagging.holds[&firstByte] = struct{}{}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.flagging.holds, &firstByte)
	}
}

// SetBacklog gives the table a function that returns a time before which its server has read all input, or the argument if that is earlier.
// It may leave out the input that AwaitEntered waits for.
func (t *Table) SetBacklog(readUpTo func(time.Time) time.Time) { t.backlog.Store(&readUpTo) }

// KeysKnownUpTo returns the earlier of a time and the first byte of any request whose keys the node cannot know yet.
func (t *Table) KeysKnownUpTo(at time.Time) time.Time {
	if readUpTo := t.backlog.Load(); readUpTo != nil {
		at = (*readUpTo)(at)
	}
	known := t.Since(at)
	t.mu.Lock()
	defer t.mu.Unlock()
	for firstByte := range t.flagging.holds {
		known = min(known, t.Since(*firstByte))
	}
	for _, all := range t.hidden {
		for _, h := range all {
			known = min(known, h.entry.Span.firstByte)
		}
	}
	return t.Time(known)
}

// Flags returns those of the node's copies that may be from before a time or a position, of the copies that it has heard of,
// and of the senders with unread requests. It leaves some that it has heard of to their witnesses. It fails if there are too many.
//
// Notices have no flags, since a commit that one could bear on asks all nodes.
func (t *Table) Flags(now, before time.Time, upTo readgate.Position) (flags []Flag, witnesses []uint64, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.named.Len()+t.clues.Len()+t.lost.Len()+len(t.busy) > maxFlagged {
		return nil, nil, false
	}
	for key, first := range t.named.All {
		switch {
		case first.span.firstByte >= t.Since(before) && first.span.from >= upTo:
		case first.session != readgate.ID{}: // one flag then does for all of an agent's refused commits
			flags = append(flags, Tag{ID: first.session}.Flag())
		default:
			flags = append(flags, Tag{ID: key}.Flag())
		}
	}
	for tag := range t.clues.All {
		flags = append(flags, tag.Flag())
	}
	for sender := range t.lost.All {
		flags = append(flags, NoticesFrom(sender).Flag())
	}
	for sender := range t.busy {
		flags = append(flags, NoticesFrom(sender).Flag())
	}
	t.flagging.expire(t.Since(now))
	for witness, h := range t.flagging.heard {
		if flags = slices.AppendSeq(flags, maps.Keys(h.until)); h.moreUntil > t.Since(now) {
			witnesses = append(witnesses, witness)
		}
	}
	return flags, witnesses, true
}
