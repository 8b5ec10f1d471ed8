package arrival

// A node tells the leader of each doubt by a flag; see package register. This file finds the table's flags, and what has become of them.

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"readgate"
)

const (
	// maxListed bounds the list of the tags that have changed. Past that the node begins again with all its flags.
	maxListed = 1 << 16
	// reviewEvery lies between two looks for the flags of doubts that have expired or been pushed out. Meanwhile each costs a question.
	reviewEvery = time.Minute
)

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

// SightingFlag returns that of the sightings with the tag. Unlike Flag it depends on all of the tag.
func (t Tag) SightingFlag() Flag {
	return Flag(binary.LittleEndian.Uint32(t.ID[:]) ^ binary.LittleEndian.Uint32(t.ID[8:]))
}

// DroppedFlag is that of a node that has had no room for some sightings, and so may answer a question about any.
const DroppedFlag Flag = 1

// A Change raises a flag, or lowers one that has been raised. One flag may be raised several times.
type Change struct {
	Flag Flag
	// Origin is 0 unless the node has only heard of a copy or a sighting. It then stands for the witness.
	Origin uint32
	Ends   bool
}

// OriginOf returns what stands for a witness in a Change.
func OriginOf(witness uint64) uint32 { return uint32(witness>>32) | 1 }

// A Flagger is the part of a Table that only reports need. It is safe for concurrent use.
type Flagger struct {
	table  *Table
	filed  atomic.Pointer[func() time.Time]
	inHand atomic.Pointer[func() []Tag]

	// The rest require the table's lock. raised is nil until Begin, and once listed has overflowed.
	raised map[Tag][]Change
	listed []Tag // a sender's requests are under NoticesFrom, and dropped sightings under the zero tag
	// The last review was at reviewed, and left so many tags.
	reviewed time.Duration
	left     int
}

// list is called after a tag's doubts have changed.
func (f *Flagger) list(tag Tag) {
	switch n := len(f.listed); {
	case f.raised == nil, n > 0 && f.listed[n-1] == tag:
	case n == maxListed:
		f.raised, f.listed = nil, nil
	default:
		f.listed = append(f.listed, tag)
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
	//sim:plant report-misses-notice-in-hand false
	if tags := f.inHand.Load(); tags != nil {
		for _, tag := range (*tags)() {
			flags = append(flags, tag.Flag())
		}
	}
	return flags
}

// Begin returns a change for each of the table's flags. Changes goes on from there.
func (f *Flagger) Begin(now time.Time) (changes []Change) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	f.raised, f.listed = map[Tag][]Change{}, nil
	note := func(tag Tag) { changes = f.appendChanges(changes, tag, t.Since(now)) }
	for key := range t.named.All {
		note(Tag{ID: key})
	}
	for tag := range t.clues.All {
		note(tag)
	}
	for sender := range t.lost.All {
		note(NoticesFrom(sender))
	}
	for sender := range t.busy {
		note(NoticesFrom(sender))
	}
	for _, h := range []*hearsay{&t.ofSessions, &t.ofSenders} {
		for s := range h.doubts.All {
			note(s.tag)
		}
	}
	for kind := range t.sightings {
		for tag := range t.sightings[kind].byTag.All {
			note(tag)
		}
	}
	note(Tag{})
	f.reviewed, f.left = t.Since(now), len(f.raised)
	SortChanges(changes)
	return changes
}

// SortChanges puts some in order of their flags, so that a simulation's seed repeats. Those of one flag stay as they are.
func SortChanges(changes []Change) {
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.Flag, b.Flag) })
}

// Changes appends what has become of the flags since the last call, at a cost in proportion to that. It fails if Begin must come first.
func (f *Flagger) Changes(changes []Change, now time.Time) (_ []Change, ok bool) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.raised == nil {
		return changes, false
	}
	for _, tag := range f.listed {
		changes = f.appendChanges(changes, tag, t.Since(now))
	}
	if f.listed = f.listed[:0]; t.Since(now)-f.reviewed >= reviewEvery || len(f.raised) > 2*f.left+maxListed/16 {
		had := len(changes)
		for tag := range f.raised {
			changes = f.appendChanges(changes, tag, t.Since(now))
		}
		f.reviewed, f.left = t.Since(now), len(f.raised)
		SortChanges(changes[had:])
	}
	return changes, true
}

// appendChanges brings one tag's flags up to date.
func (f *Flagger) appendChanges(changes []Change, tag Tag, now time.Duration) []Change {
	var room [4]Change
	old, next := f.raised[tag], f.appendFlags(room[:0], tag, now)
	if slices.Equal(old, next) {
		return changes
	}
	for _, c := range next {
		if !slices.Contains(old, c) {
			changes = append(changes, c)
		}
	}
	for _, c := range old {
		if !slices.Contains(next, c) {
			changes = append(changes, Change{c.Flag, c.Origin, true})
		}
	}
	if len(next) == 0 {
		delete(f.raised, tag)
	} else {
		f.raised[tag] = slices.Clone(next)
	}
	return changes
}

// appendFlags adds those that a tag has now, each once.
func (f *Flagger) appendFlags(flags []Change, tag Tag, now time.Duration) []Change {
	t := f.table
	raise := func(flag Flag, origin uint32) {
		if c := (Change{Flag: flag, Origin: origin}); !slices.Contains(flags, c) {
			flags = append(flags, c)
		}
	}
	if sender, ok := tag.SenderOfNotices(); ok {
		if _, lost := t.lost.Get(sender); lost || len(t.busy[sender]) > 0 {
			raise(UnreadFlag(sender), 0)
		}
	}
	_, hasClue := t.clues.Get(tag)
	first, isNamed := t.named.Get(tag.ID)
	if hasClue || isNamed {
		raise(tag.Flag(), 0)
	}
	if first.session != (readgate.ID{}) {
		raise(UndecidedFlag(first.session), 0)
	}
	for _, d := range t.hearsayOf(tag).under(tag, now) {
		switch {
		case !d.needsFlag():
		case d.Call == 0:
			raise(tag.Flag(), OriginOf(d.Witness))
		default:
			raise(tag.Flag(), 0)
		}
	}
	for kind := range t.sightings {
		all, _ := t.sightings[kind].byTag.Get(tag)
		for i := range all {
			switch s := &all[i]; {
			case s.until <= now, s.Sighting.Stage == Over:
			case s.Dated:
				raise(tag.SightingFlag(), 0)
			default:
				raise(tag.SightingFlag(), OriginOf(s.Witness))
			}
		}
		if tag == (Tag{}) && t.sightings[kind].dropped.until > max(0, now) {
			raise(DroppedFlag, 0)
		}
	}
	return flags
}
