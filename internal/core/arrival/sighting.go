package arrival

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/recent"
	"readgate/internal/net/wire"
)

const (
	// KeepSightingsFor is far longer than libraries wait before they retry by themselves.
	KeepSightingsFor = 10 * time.Minute
	// keepStaleListingsFor is longer, since an agent that always takes more to list again never gets through.
	keepStaleListingsFor = 30 * 24 * time.Hour
)

// A Sighting is a Doubt that is neither a copy nor a notice: how far some request got at the node that saw it.
type Sighting struct {
	Kind SightingKind
	// Serial tells it from the others with its tag. Of two words of one sighting, the later has the higher Reached, or else Stage.
	Serial uint64
	// Reached is how many bytes of an upload have come, or the version of a folder that a rejection has named.
	Reached uint64
	Stage   Stage
	// HungUp is set by its witness, if the request's client has gone while it is Pending.
	HungUp bool
	// Start is the hash of an upload's first bytes, and LengthBytes is 0 if it is chunked.
	Start, LengthBytes uint64
	// Key is the hash of an upload's key, which may be empty.
	Key uint64
}

// A SightingKind says what was seen. The zero value is for a Doubt that is no Sighting.
type SightingKind uint8

// The kinds.
const (
	Upload         SightingKind = iota + 1 // a shard's content, which its client may be reading from a stream
	NamelessUpload                         // the same, before its session is known
	ToolWrite                              // a write by a command-line tool that has had no decision
	StaleListing                           // a rejection that named a listing, or that of an upload of rclone's
	sightingKinds
)

// A Stage says what has become of a request.
type Stage uint8

// The stages.
const (
	Pending Stage = iota
	Stopped       // it broke off, or was refused
	Whole         // all of an upload has come
	Over          // it bears on no later request
)

// Fields implements wire.Message.
func (s *Sighting) Fields(c *wire.Codec) {
	if wire.Int(c, &s.Kind); s.Kind == 0 {
		return
	}
	wire.Int(c, &s.Serial)
	wire.Int(c, &s.Reached)
	wire.Int(c, &s.Stage)
	c.Bool(&s.HungUp)
	wire.Int(c, &s.Start)
	wire.Int(c, &s.LengthBytes)
	wire.Int(c, &s.Key)
	if s.Kind >= sightingKinds {
		c.Fail()
	}
}

// Tag returns the tag of a kind's sightings, given hashes of their session or sender, and of their subject.
func (k SightingKind) Tag(whose, subject uint64) Tag {
	return Tag{ID: tagBySender(readgate.ID{byte(k)}, whose, subject).ID, BySender: k == NamelessUpload}
}

// sightings is the part of a Table that has one kind, so that none can push out another. Its map needs the table's lock.
type sightings struct {
	until   atomic.Int64 // when the last of them expires
	byTag   recent.Map[Tag, []sighted]
	dropped dropped
}

type sighted struct {
	heardDoubt
	shared bool        // other nodes may have been told of it
	retold bool        // by this node, to all. Its witness tells only a few of its end, so this node passes that on
	hungUp func() bool // may be nil
}

func (d *Doubt) isSightingOf(other *Doubt) bool {
	return d.Tag == other.Tag && d.Sighting.Serial == other.Sighting.Serial
}

func (d *Doubt) isOlderWordThan(other *Doubt) bool {
	a, b := &d.Sighting, &other.Sighting
	if order := cmp.Or(cmp.Compare(a.Reached, b.Reached), cmp.Compare(a.Stage, b.Stage)); order != 0 {
		return order < 0
	}
	return !d.Dated && other.Dated
}

// Latest returns the latest word of each sighting among some doubts, less those that are Over.
func Latest(doubts []Doubt) (latest []Doubt) {
	for _, d := range doubts {
		if i := slices.IndexFunc(latest, func(old Doubt) bool { return old.isSightingOf(&d) }); i < 0 {
			latest = append(latest, d)
		} else if !d.isOlderWordThan(&latest[i]) {
			latest[i] = d
		}
	}
	return slices.DeleteFunc(latest, func(d Doubt) bool { return d.Sighting.Kind == 0 || d.Sighting.Stage == Over })
}

// Sight enters this node's word of a sighting. Other nodes learn it by asking, or after Share. hungUp may be nil, and must not block.
func (t *Table) Sight(now time.Time, tag Tag, s Sighting, hungUp func() bool) {
	t.enterSighting(sighted{heardDoubt: t.ownWord(now, tag, s), hungUp: hungUp})
}

// SightAndShare is Sight for a word that the other nodes are to be told at once.
func (t *Table) SightAndShare(now time.Time, tag Tag, s Sighting) {
	t.enterSighting(sighted{heardDoubt: t.ownWord(now, tag, s), shared: true})
}

func (t *Table) ownWord(now time.Time, tag Tag, s Sighting) heardDoubt {
	return heardDoubt{Doubt{Tag: tag, Sighting: s, FirstByte: t.Since(now), Dated: true}, t.Since(now) + KeepSightingsFor}
}

// Share has the other nodes told of a sighting if it is still Pending, and then of each new stage.
func (t *Table) Share(tag Tag, kind SightingKind, serial uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all, _ := t.sightings[kind].byTag.Get(tag)
	for i := range all {
		if s := &all[i]; s.Sighting.Serial == serial && s.Sighting.Stage == Pending {
			s.shared = true
			addSighting(t, s)
		}
	}
}

// RetellUploads has the others told of the uploads that this node has heard of. One that has restarted has forgotten its own.
func (t *Table) RetellUploads(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var heard []Doubt
	for all := range t.sightings[Upload].byTag.Values {
		for i := range all {
			if s := &all[i]; !s.Dated && s.Sighting.Stage != Over && t.Since(now) < s.FirstByte+KeepSightingsFor {
				s.retold, heard = true, append(heard, s.Doubt)
			}
		}
	}
	slices.SortFunc(heard, func(a, b Doubt) int { return cmp.Compare(a.Sighting.Serial, b.Sighting.Serial) }) // so that a seed repeats
	for _, d := range heard {
		addNews(t, &t.news.Notices, d)
	}
}

func (t *Table) enterSighting(s sighted) {
	kind, now, isNews := &t.sightings[s.Sighting.Kind], s.until-KeepSightingsFor, s.shared
	isToShare := isNews
	if s.Sighting.Kind == StaleListing {
		s.until = now + keepStaleListingsFor
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	all, _ := kind.byTag.Get(s.Tag)
	if i := slices.IndexFunc(all, func(old sighted) bool { return old.isSightingOf(&s.Doubt) && now < old.until }); i >= 0 {
		if s.isOlderWordThan(&all[i].Doubt) {
			return
		}
		if !s.Dated && s.Sighting == all[i].Sighting {
			s.Witness = all[i].Witness // a node that retells it is none, and its answer to a roll call would void it
		}
		s.shared, s.retold = s.shared || all[i].shared, all[i].retold
		if s.retold && s.Sighting.Stage > max(Stopped, all[i].Sighting.Stage) {
			addNews(t, &t.news.Notices, s.Doubt)
		}
		isNews = isNews || s.shared && s.Sighting.Stage != all[i].Sighting.Stage
	}
	all = slices.DeleteFunc(all, func(old sighted) bool { return old.isSightingOf(&s.Doubt) || old.until <= now })
	if s.shared || s.Sighting.Stage != Over { // an older word of one that is shared may yet come
		surplus := max(0, len(all)+1-maxPerTag)
		kind.dropped.add(all[:surplus], now)
		all = append(all[surplus:], s)
	}
	if t.Flagger.list(s.Tag); len(all) == 0 {
		kind.byTag.Delete(s.Tag)
		return
	}
	kind.byTag.PutSparing(s.Tag, all, func(old []sighted) bool {
		kind.dropped.add(old, now)
		return false
	})
	if kind.until.Store(max(kind.until.Load(), int64(s.until))); kind.dropped.until > max(0, now) {
		t.Flagger.list(Tag{})
	}
	if isNews && s.Dated && isToShare {
		addNews(t, &t.news.Notices, s.Doubt)
	} else if isNews && s.Dated {
		addSighting(t, &s)
	}
}

// addSighting is for the word of a request that is merely slow. Only an Upload's flag is part of a commit's claim, so any other is news for all.
func addSighting(t *Table, s *sighted) {
	if s.Sighting.Kind == Upload {
		addNews(t, &t.news.Slow, s.Doubt)
	} else {
		addNews(t, &t.news.Notices, s.Doubt)
	}
}

// MayHaveSighted reports whether Heard could find a sighting of some kind. It takes no lock.
func (t *Table) MayHaveSighted(now time.Time, kind SightingKind) bool {
	return time.Duration(t.sightings[kind].until.Load()) > max(0, t.Since(now))
}

// appendSightings requires the table's lock.
func (t *Table) appendSightings(doubts []Doubt, tag Tag, now time.Duration) []Doubt {
	for kind := range t.sightings {
		if d, ok := t.sightings[kind].dropped.standIn(SightingKind(kind), tag, now); ok {
			doubts = append(doubts, d)
		}
		all, _ := t.sightings[kind].byTag.Get(tag)
		for _, s := range all {
			if now < s.until {
				s.Sighting.HungUp = s.hungUp != nil && s.Sighting.Stage == Pending && s.hungUp()
				doubts = append(doubts, s.Doubt)
			}
		}
	}
	return doubts
}
