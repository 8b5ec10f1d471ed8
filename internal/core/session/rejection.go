package session

// A rejection that names a read tells the agent that it is stale, so the fetch which follows may replace it for good; see forgiven.go.

import (
	"encoding/binary"
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A rejection is a session's latest.
type rejection struct {
	at readgate.Position
	// names has the sorted hashes of the shards and folders that it named, unless they were too many for its decision.
	// From endingVersion on it also has the hashOfSubject of each of the session's reads that it named as stale, and of allPartsOf some.
	names   []uint64
	tooMany bool
	// setbacks counts the rejections that forgiven reads have caused; in version 9, all that have set Forgiven.named.
	// It means nothing once counted is from before the last accept or reset.
	setbacks uint8
	counted  readgate.Position
	// unheeded is set until the agent reads again. An accept before that is of other work, such as a line in a log.
	unheeded bool
	// keyed is set if the rejected commit had a key. An accept without one is then of other work too.
	keyed bool
}

// Fields implements wire.Message.
func (r *rejection) Fields(c *wire.Codec) {
	wire.Int(c, &r.at)
	for i := range wire.Len(c, &r.names) {
		wire.Int(c, &r.names[i])
	}
	c.Bool(&r.tooMany)
	wire.Int(c, &r.setbacks)
	wire.Int(c, &r.counted)
	c.Bool(&r.unheeded)
	c.Bool(&r.keyed)
}

// hasNamed reports whether the rejection asked the agent to read a subject's shard or folder, for whatever reason.
func (r *rejection) hasNamed(subject readgate.Subject) bool {
	_, found := slices.BinarySearch(r.names, hashOfName(subject.Name))
	return found || r.tooMany
}

// outlasts reports whether an accept is of other work than the rejected commit.
func (r *rejection) outlasts(accept *event.Decision, sparesItsReads bool) bool {
	var outcome event.Outcome
	return r.unheeded || sparesItsReads || r.keyed && wire.Unmarshal(accept.Outcome, &outcome) == nil && outcome.Internal
}

// hasNamedStale reports whether the rejection has told the agent that its read of a subject, or of the whole of its shard, is stale.
func (r *rejection) hasNamedStale(subject readgate.Subject, version cluster.Version) bool {
	//sim:plant rejection-names-every-question true 1
	if version < endingVersion {
		return r.hasNamed(subject)
	}
	has := func(s readgate.Subject) bool {
		_, found := slices.BinarySearch(r.names, hashOfSubject(s))
		return found
	}
	return r.hasNamed(subject) && (has(subject) || !subject.Listing && has(allPartsOf(subject.Name)))
}

// mustHaveNamed stands in for names that were too many for the log. A read had gone stale by then if its successor's version is no later.
func (r *rejection) mustHaveNamed(old forgivenRead, by *record) bool {
	return r.tooMany && by != nil && !old.told && !old.Subject.Listing && by.version <= r.at
}

func (s *State) noteRejection(at readgate.Position, d *event.Decision) {
	var outcome event.Outcome
	err := wire.Unmarshal(d.Outcome, &outcome)
	r := rejection{at: at, tooMany: err != nil || outcome.Attached != nil, setbacks: s.setbacks(), counted: at, unheeded: true, keyed: !outcome.Internal}
	var told []readgate.Subject // to be stale
	for i := range outcome.Stale {
		entry := &outcome.Stale[i]
		if r.names = append(r.names, hashOfName(entry.Name)); s.version < endingVersion {
			told = append(told, entry.Subject)
		} else if isRead, coversParts := namesARead(s, entry); isRead {
			if told, r.names = append(told, entry.Subject), append(r.names, hashOfSubject(entry.Subject)); coversParts {
				r.names = append(r.names, hashOfSubject(allPartsOf(entry.Name)))
			}
		}
	}
	for _, shard := range outcome.Shards {
		if r.names = append(r.names, hashOfName(shard)); s.version < endingVersion {
			told = append(told, readgate.Subject{Name: shard})
		}
	}
	slices.Sort(r.names)
	isNamed := func(read forgivenRead) bool { return r.hasNamedStale(read.Subject, s.version) }
	//sim:plant any-rejection-ends-forgiven true 2
	anyNames := outcome.Verdict == readgate.StaleRead && (s.version < heldVersion || s.overwritten)
	if f := s.forgiven(); f != nil && (anyNames || r.tooMany || slices.ContainsFunc(f.reads, isNamed)) {
		//sim:plant any-rejection-is-a-setback true 2
		if !f.named && (s.version < endingVersion || !slices.ContainsFunc(outcome.Stale, func(entry readgate.Stale) bool { return wasDueAnyway(s, &entry) })) {
			r.setbacks = min(r.setbacks+1, maxSetbacks+1)
		}
		s.lastForgiven = f.naming(func(read forgivenRead) bool { return s.version >= endingVersion && isNamed(read) })
	}
	s.rejected = r
	s.holdAfresh(at, told, outcome.Attached != nil && s.version < endingVersion)
	s.voidHoldings(d, &outcome)
}

// namesARead reports whether an entry of a stale_read is one of the session's reads, and not only a version that a write has named.
// The whole of a shard covers its parts, unless it is a refusal's read. The agent can end that one without reading them again.
func namesARead(s *State, entry *readgate.Stale) (isRead, coversParts bool) {
	if !entry.Whole() {
		return true, false
	}
	consider := func(reads ...forgivenRead) {
		for _, r := range reads {
			if r.Subject == entry.Subject && r.Version == entry.Version {
				isRead, coversParts = true, coversParts || !r.told
			}
		}
	}
	if f := s.forgiven(); f != nil {
		consider(f.reads...)
	}
	for _, r := range s.recordsOf(entry.Subject) {
		consider(s.asForgiven(&r))
		consider(s.reservesAsForgiven(&r)...)
	}
	return isRead, coversParts
}

// allPartsOf returns a subject that stands for every part of a shard. No agent can ask its question.
func allPartsOf(shard string) readgate.Subject { return readgate.Subject{Name: shard, Question: "*"} }

// wasDueAnyway reports whether an entry of a stale_read shows that a read which is not forgiven was stale. The forgiven ones have then cost no attempt.
func wasDueAnyway(s *State, entry *readgate.Stale) bool {
	// A fact may have been set aside, unless it is a fact that the entry names.
	namesFact := slices.ContainsFunc(s.forgiven().reads, func(r forgivenRead) bool {
		return r.told && r.Subject == entry.Subject && r.Version == entry.Version
	})
	return slices.ContainsFunc(s.recordsOf(entry.Subject), func(r record) bool {
		isOutdated := entry.Question == "" && r.version < entry.Current && (namesFact || !s.isFact(&r))
		return !s.isReserve(&r) && (r.version == entry.Version || isOutdated && s.holding(&r) == nil)
	})
}

func hashOfName(name string) uint64 {
	id := readgate.Subject{Name: name}.ID()
	return binary.LittleEndian.Uint64(id[8:])
}

func hashOfSubject(subject readgate.Subject) uint64 {
	c := wire.Writer(nil)
	event.Subject(&c, &subject)
	return hashOfName(borrow(c.Buffer()))
}
