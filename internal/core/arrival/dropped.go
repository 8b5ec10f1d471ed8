package arrival

// A flood can push a sighting out of the table. What is dropped must still reject, so its tag goes into a Bloom filter, which
// never misses one. A body with such a tag is taken to follow an upload that broke off, and of which nothing else is known.

import (
	"math"
	"time"

	"github.com/bits-and-blooms/bloom/v3"
)

// A filter takes 8 MiB, and exists only after a flood. It mistakes one tag in 100,000 once it has a million, and one in 100 at six million.
const filterBits, filterHashes = 1 << 26, 4

// dropped is what is left of the sightings of one kind that there was no room to keep.
type dropped struct {
	until time.Duration // when the last of them would have expired
	// Each filter takes tags for KeepSightingsFor, and the later one is first.
	filters [2]filter
}

type filter struct {
	tags         *bloom.BloomFilter
	began, until time.Duration
}

func (d *dropped) add(all []sighted, now time.Duration) {
	for i := range all {
		s := &all[i]
		if s.Sighting.Stage == Over || s.until <= now {
			continue
		}
		d.until = max(d.until, s.until)
		if kind := s.Sighting.Kind; kind != Upload && kind != NamelessUpload {
			continue
		}
		f := &d.filters[0]
		if f.tags == nil || now-f.began >= KeepSightingsFor {
			d.filters = [2]filter{{tags: bloom.New(filterBits, filterHashes), began: now}, *f}
		}
		//sim:plant flood-ends-doubt-of-stream skip
		f.tags.Add(s.Tag.ID[:])
		f.until = max(f.until, s.until)
	}
}

// standIn returns a sighting that rejects whatever the dropped ones with a tag would have, and false if there were none.
func (d *dropped) standIn(kind SightingKind, tag Tag, now time.Duration) (Doubt, bool) {
	if d.until <= max(0, now) {
		d.filters = [2]filter{}
		return Doubt{}, false
	}
	word := Doubt{Tag: tag, Sighting: Sighting{Kind: kind, Stage: Stopped}, FirstByte: d.until - KeepSightingsFor, Dated: true}
	if kind == ToolWrite { // the latest stands for every session's
		word.Sighting.Serial = math.MaxUint64 - uint64(d.until)
		return word, tag.isOfToolWrites()
	}
	word.Sighting.Serial = math.MaxUint64 // the same at every node, so that one refusal ends the doubt
	has := func(f *filter) bool { return now < f.until && f.tags != nil && f.tags.Test(tag.ID[:]) }
	return word, has(&d.filters[0]) || has(&d.filters[1])
}

// isOfToolWrites reports whether a tag is of that kind, which is the only one without a subject.
func (t *Tag) isOfToolWrites() bool { return !t.BySender && [8]byte(t.ID[8:]) == [8]byte{} }
