package record

import (
	"cmp"
	"slices"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A Search is what replicas are asked: a query, or a part of the work of one.
type Search struct {
	After, Through readgate.Position
	Filter
	ReadSets, Keys bool
	// Positions, unless it is empty, has the only ones to look at, in order.
	Positions []readgate.Position
	// FromMillis is the earliest Unix time of a commit that is taken.
	FromMillis int64
	// Gapless is set if a replica must refuse once its horizon has passed After. Otherwise it gives what it has.
	Gapless bool
	Bounds
}

// Bounds end a search early. Any search gets past one position at least.
type Bounds struct {
	// MaxPositions and MaxBytes are of what is found, and MaxReadBytes of the sheets that are read.
	MaxPositions, MaxBytes, MaxReadBytes int
}

// Share returns the bounds for one who holds some of all partitions. They allow for twice an even part.
func (b Bounds) Share(held, all int) Bounds {
	share := func(most int) int { return min(most, 1+2*most*held/all) }
	return Bounds{share(b.MaxPositions), share(b.MaxBytes), share(b.MaxReadBytes)}
}

// Fields implements wire.Message.
func (s *Search) Fields(c *wire.Codec) {
	wire.Int(c, &s.After)
	wire.Int(c, &s.Through)
	c.String(&s.Session)
	c.String(&s.SessionPrefix)
	c.String(&s.Prefix)
	c.Bool(&s.System)
	c.Bool(&s.ReadSets)
	c.Bool(&s.Keys)
	wire.Ints(c, &s.Positions)
	wire.Int(c, &s.FromMillis)
	c.Bool(&s.Gapless)
	wire.Int(c, &s.MaxPositions)
	wire.Int(c, &s.MaxBytes)
	wire.Int(c, &s.MaxReadBytes)
}

// A Horizon is a position after which nothing is missing, and about its time. Both are 0 if nothing ever was.
type Horizon struct {
	Position   readgate.Position
	WallMillis int64
}

// Fields implements wire.Message.
func (h *Horizon) Fields(c *wire.Codec) {
	wire.Int(c, &h.Position)
	wire.Int(c, &h.WallMillis)
}

// Join returns the horizon of two parts of the record together.
func (h Horizon) Join(other Horizon) Horizon {
	return Horizon{max(h.Position, other.Position), max(h.WallMillis, other.WallMillis)}
}

// Found is all that a search finds in some partitions, up to and including Through.
type Found struct {
	Hits    []Hit // in order. A read set comes right after its commit
	Through readgate.Position
	Horizon Horizon
}

// A Hit is an entry of some partition.
type Hit struct {
	Entry
	Partition int
}

// Fields implements wire.Message.
func (f *Found) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &f.Hits) {
		h := &f.Hits[i]
		wire.Int(c, &h.Position)
		wire.Int(c, &h.WallMillis)
		wire.Int(c, &h.Kind)
		wire.Int(c, &h.Partition)
		c.Bytes(&h.Body)
	}
	wire.Int(c, &f.Through)
	f.Horizon.Fields(c)
}

// Join puts together what a search has found in different partitions, as far as all are complete.
func (s *Search) Join(parts []*Found) *Found {
	if len(parts) == 1 {
		return parts[0]
	}
	all := &Found{Through: s.Through}
	for _, part := range parts {
		//sim:plant record-outruns-a-partition skip
		all.Through = min(all.Through, part.Through)
		all.Horizon = all.Horizon.Join(part.Horizon)
	}
	for _, part := range parts {
		end, _ := slices.BinarySearchFunc(part.Hits, all.Through+1, func(h Hit, p readgate.Position) int { return cmp.Compare(h.Position, p) })
		all.Hits = append(all.Hits, part.Hits[:end]...)
	}
	slices.SortFunc(all.Hits, func(a, b Hit) int { return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Kind, b.Kind)) })
	for i, positions := 1, 1; i < len(all.Hits); i++ {
		if all.Hits[i].Position == all.Hits[i-1].Position {
			continue
		}
		if positions++; positions > s.MaxPositions {
			all.Hits, all.Through = all.Hits[:i], all.Hits[i].Position-1
		}
	}
	return all
}

// Page decodes what a search has found.
func (s *Search) Page(found *Found) (*Page, error) {
	page := &Page{Through: found.Through, More: found.Through < s.Through}
	for i := range found.Hits {
		if err := page.add(&found.Hits[i], &s.Filter); err != nil {
			return nil, err
		}
	}
	return page, nil
}

func (p *Page) add(h *Hit, f *Filter) error {
	switch last := len(p.Commits) - 1; {
	case h.Kind == KindCommit:
		p.Commits = append(p.Commits, Commit{Position: h.Position, Time: time.UnixMilli(h.WallMillis)})
		return p.Commits[last+1].read(h.Body, f)
	case h.Kind == KindReadSet && last >= 0 && p.Commits[last].Position == h.Position:
		p.Commits[last].ReadSet = new(ReadSet)
		return p.Commits[last].ReadSet.read(h.Body)
	case h.Kind == KindKey && len(h.Body) == len(readgate.ID{}):
		p.Keys = append(p.Keys, Key{h.Position, h.Partition, readgate.ID(h.Body)})
		return nil
	case h.Kind == KindRetirement:
		r, c := Retirement{Position: h.Position, Partition: h.Partition}, wire.Reader(h.Body)
		wire.Ints(&c, &r.Epochs)
		p.Retirements = append(p.Retirements, r)
		return c.Finish()
	}
	return wire.ErrMalformed
}
