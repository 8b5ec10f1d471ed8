package arrival

// A node's mark says that it has flagged every doubt from before some position; see rollcall/marks.go. This file finds those in the table.
//
// A table is mostly near empty, but overload can leave it full for good. So flags come in two parts. An archive has all that
// there were at one time. The rest are found through a list of the tags that have been entered since.

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"readgate"
)

// maxListed bounds that list.
const maxListed = 1 << 12

// A Flag says that some node has a doubt with one of the tags that share it.
type Flag uint32

// Flag returns that of the doubts with the tag. For a copy it does not depend on a sender, which a node may yet learn to name differently.
func (t Tag) Flag() Flag {
	if sender, ok := t.SenderOfNotices(); ok {
		return ^UnreadFlag(sender)
	}
	return Flag(binary.LittleEndian.Uint32(t.ID[8:]))
}

// RenewalFlag returns that of a session to which a node has just written an answer that may replace a stale read.
func RenewalFlag(session readgate.ID) Flag { return Tag{ID: session}.Flag() + 1 }

// UndecidedFlag returns that of a session for which Table.Undecided has keys.
func UndecidedFlag(session readgate.ID) Flag { return ^Tag{ID: session}.Flag() }

// UnreadFlag returns that of a sender for which Table.Unread may have requests, unless they hold back the mark.
func UnreadFlag(sender uint64) Flag { return Flag(sender) }

// A Flagger is the part of a Table that only marks need. It is safe for concurrent use.
type Flagger struct {
	table  *Table
	filed  atomic.Pointer[func() time.Time]
	inHand atomic.Pointer[func() []Tag]
	// These require the table's lock.
	listed     []Tag // a sender's requests are under NoticesFrom
	overflowed bool  // some are missing
}

// list is called after a tag has been entered. now may be too early.
func (f *Flagger) list(tag Tag, now time.Duration) {
	if f.overflowed {
		return
	}
	if f.listed = append(f.listed, tag); len(f.listed) == maxListed { // as when no marks are being made
		f.flagListed(now, Span{})
		f.overflowed = len(f.listed) > maxListed/2
	}
}

// SetFiled gives it the server's word on input: all that reached the host before the time that it returns has been parsed, and entered in the table.
func (f *Flagger) SetFiled(through func() time.Time) { f.filed.Store(&through) }

// FiledThrough returns the earlier of that time and another.
func (f *Flagger) FiledThrough(limit time.Time) time.Time {
	if through := f.filed.Load(); through != nil {
		//sim:plant mark-passes-unparsed-input false
		if at := (*through)(); at.Before(limit) {
			return at
		}
	}
	return limit
}

// SetInHand gives it the tags of the notices that the server is serving, and of the sessions whose answers lie behind a pipelined request.
func (f *Flagger) SetInHand(tags func() []Tag) { f.inHand.Store(&tags) }

// Fleeting returns the flags of the requests that are on their way to the table or the log: those that are not read in full, and notices in hand.
func (f *Flagger) Fleeting() (flags []Flag) {
	if t := f.table; t.AnyHidden() {
		t.mu.Lock()
		for sender := range t.hidden {
			flags = append(flags, UnreadFlag(sender), NoticesFrom(sender).Flag())
		}
		t.mu.Unlock()
	}
	//sim:plant canvass-misses-notice-in-hand false
	if tags := f.inHand.Load(); tags != nil {
		for _, tag := range (*tags)() {
			flags = append(flags, tag.Flag())
		}
	}
	return flags
}

// Flags returns those that the last archive may lack, in order. It leaves out the keys of the commits that came after
// both a time and a position. It fails if there are too many for anything but a new archive.
func (f *Flagger) Flags(now, before time.Time, upTo readgate.Position) (flags []Flag, ok bool) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.overflowed {
		return nil, false
	}
	return sorted(f.flagListed(t.Since(now), Span{firstByte: t.Since(before), from: upTo})), true
}

// flagListed returns the flags of the listed tags, and leaves in the list one of each that still has an entry.
func (f *Flagger) flagListed(now time.Duration, mark Span) (flags []Flag) {
	kept := map[Tag]bool{}
	f.listed = slices.DeleteFunc(f.listed, func(tag Tag) bool {
		var has bool
		if !kept[tag] {
			flags, has = f.appendFlags(flags, tag, now, mark)
		}
		if has {
			kept[tag] = true
		}
		return !has
	})
	return flags
}

// appendFlags adds those of one tag, and reports whether it has an entry.
func (f *Flagger) appendFlags(flags []Flag, tag Tag, now time.Duration, mark Span) (_ []Flag, has bool) {
	t := f.table
	if sender, ok := tag.SenderOfNotices(); ok {
		if _, lost := t.lost.Get(sender); lost || len(t.busy[sender]) > 0 {
			flags, has = append(flags, UnreadFlag(sender)), true
		}
	}
	_, hasClue := t.clues.Get(tag)
	first, isNamed := t.named.Get(tag.ID)
	isEarly := isNamed && (first.span.firstByte < mark.firstByte || first.span.from < mark.from)
	isHeard := slices.ContainsFunc(t.hearsayOf(tag).under(tag, now), heardDoubt.needsFlag)
	if hasClue || isEarly || isHeard {
		flags = append(flags, tag.Flag())
	}
	if first.session != (readgate.ID{}) {
		flags = append(flags, UndecidedFlag(first.session))
	}
	return flags, has || hasClue || isNamed || isHeard
}

// Archive returns all the table's flags, in order. Flags leaves them out from now on.
func (f *Flagger) Archive(now time.Time) []Flag { return sorted(f.allFlags(f.table.Since(now))) }

func (f *Flagger) allFlags(now time.Duration) (flags []Flag) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	f.listed, f.overflowed = nil, false
	for key := range t.named.All {
		flags = append(flags, Tag{ID: key}.Flag())
	}
	for session := range t.keysOf {
		flags = append(flags, UndecidedFlag(session))
	}
	for tag := range t.clues.All {
		flags = append(flags, tag.Flag())
	}
	for sender := range t.lost.All {
		flags = append(flags, UnreadFlag(sender))
	}
	for sender := range t.busy {
		flags = append(flags, UnreadFlag(sender))
	}
	for _, h := range []*hearsay{&t.ofSessions, &t.ofSenders} {
		for d := range h.doubts.Values {
			if d.needsFlag() && now < d.until {
				flags = append(flags, d.Tag.Flag())
			}
		}
	}
	return flags
}

func sorted(flags []Flag) []Flag {
	slices.Sort(flags)
	return slices.Compact(flags)
}
