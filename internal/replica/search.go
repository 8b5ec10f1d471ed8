package replica

// A search reads shards where they lie, and only what it finds crosses the network. Its gateway lists the names, and
// asks about some of them at a time. A replica takes each content from the arena if it is there, and never puts one in.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/cores"
	"readgate/internal/base/grep"
	"readgate/internal/base/pure"
	"readgate/internal/base/timing"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// A Scan puts a search to some shards.
type Scan struct {
	Search *grep.Search
	Shards []readgate.ID
	For    ScanPurpose
	// The shards are taken as they stood at position At, or if Latest is set as they are then or later.
	At     readgate.Position
	Latest bool
	// Since leaves out those that have not been written after it.
	Since readgate.Position
	// Limit, unless it is 0, lets a node stop once it has found so many.
	Limit int
	// MaxWork is the time that a node may work on it.
	MaxWork time.Duration
}

// A ScanPurpose says what a scan returns.
type ScanPurpose uint8

// The purposes.
const (
	ForSize    ScanPurpose = iota // only Scanned.Bytes, of the latest versions
	ForMatches                    // the shards that match, with their lines
	ForDigests                    // every shard, without lines
)

// Scanned is what a scan has come to.
type Scanned struct {
	Found []ShardFinding // in the order of the shards
	Bytes int64
	// Work is the time that nodes have worked on it. If that has reached Scan.MaxWork, the rest is incomplete.
	Work time.Duration
}

// ShardFinding is what a search makes of one shard.
type ShardFinding struct {
	Index   int // in Scan.Shards
	Version readgate.Position
	Digest  grep.Digest
	Finding grep.Finding
}

// Fields implements wire.Message.
func (a *Scanned) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &a.Found) {
		f := &a.Found[i]
		wire.Int(c, &f.Index)
		wire.Int(c, &f.Version)
		c.Array(f.Digest[:])
		c.Bool(&f.Finding.Matches)
		c.Bool(&f.Finding.More)
		for j := range wire.Len(c, &f.Finding.Lines) {
			line := &f.Finding.Lines[j]
			wire.Int(c, &line.Number)
			c.String(&line.Text)
			c.Bool(&line.Context)
			c.Bool(&line.Cut)
		}
	}
	wire.Int(c, &a.Bytes)
	wire.Int(c, &a.Work)
}

// Scan makes one call to each of a few nodes. Whatever one cannot answer is asked of all replicas of each partition.
// It fails with ErrGone if a version that it needs is no longer kept.
func (s *Store) Scan(ctx context.Context, scan Scan) (all Scanned, _ error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	put := func(sh *route.Share, ask func(*scanQuery) (*Scanned, error)) error {
		q := &scanQuery{target: s.target(scan.Shards[sh.Indexes[0]], scan.At), Scan: scan, subject: scan.Search.Subject, ctx: ctx}
		q.Shards = route.Pick(sh, scan.Shards)
		answer, err := ask(q)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, f := range answer.Found {
			f.Index = sh.Indexes[f.Index]
			all.Found = append(all.Found, f)
		}
		all.Bytes, all.Work = all.Bytes+answer.Bytes, all.Work+answer.Work
		if all.Work >= scan.MaxWork {
			return errTooMuchWork // which ends the other calls
		}
		return nil
	}
	for _, sh := range s.router.ShareOut(len(scan.Shards), func(i int) readgate.ID { return scan.Shards[i] }) {
		group.Go(func() error {
			err := put(sh, func(q *scanQuery) (*Scanned, error) { return s.scanOn(ctx, sh.Source, q) })
			if err == nil || errors.Is(err, errTooMuchWork) || errors.Is(err, pure.ErrPanicked) || ctx.Err() != nil {
				return err
			}
			//sim:probe search asked of other replicas
			for _, one := range s.byPartition(sh, scan.Shards) {
				group.Go(func() error {
					return put(one, func(q *scanQuery) (*Scanned, error) { return ask[Scanned](ctx, s, rpc.Search, q) })
				})
			}
			return nil
		})
	}
	err := group.Wait()
	if errors.Is(err, errTooMuchWork) {
		err = nil
	}
	slices.SortFunc(all.Found, func(a, b ShardFinding) int { return a.Index - b.Index })
	return all, err
}

func (s *Store) byPartition(sh *route.Share, shards []readgate.ID) []*route.Share {
	shares, m := map[int]*route.Share{}, s.Directory.Map()
	for _, i := range sh.Indexes {
		partition := m.PartitionOf(shards[i])
		if shares[partition] == nil {
			shares[partition] = new(route.Share)
		}
		shares[partition].Indexes = append(shares[partition].Indexes, i)
	}
	return slices.Collect(maps.Values(shares))
}

// scanOn tries one node once.
func (s *Store) scanOn(ctx context.Context, source string, q *scanQuery) (*Scanned, error) {
	if source == s.Self.Address {
		return s.serveScan(ctx, q)
	}
	const perShard = time.Millisecond // fifty times what a usual one takes
	answer := new(Scanned)
	err := s.RPC.Call(ctx, min(2*s.router.HedgeAfter()+time.Duration(len(q.Shards))*perShard, 2*timing.AskTimeout), source, rpc.Search, q, answer)
	if err != nil && ctx.Err() == nil {
		s.router.Failed(source)
	}
	return answer, err
}

// A scanQuery may be about shards of any of a node's partitions. Its target is that of the first.
type scanQuery struct {
	target
	Scan
	subject readgate.Subject // stands for Search on the wire
	ctx     context.Context  // is for this node's own replica
}

func (q *scanQuery) Fields(c *wire.Codec) {
	c.String(&q.subject.Name)
	c.String((*string)(&q.subject.Question))
	for i := range wire.Len(c, &q.Shards) {
		c.Array(q.Shards[i][:])
	}
	wire.Int(c, &q.For)
	wire.Int(c, &q.At)
	c.Bool(&q.Latest)
	wire.Int(c, &q.Since)
	wire.Int(c, &q.Limit)
	wire.Int(c, &q.MaxWork)
}

func (q *scanQuery) answer(r *replica) (*Scanned, error) { return r.store.serveScan(q.ctx, q) }

func (s *Store) serveScan(ctx context.Context, q *scanQuery) (answer *Scanned, err error) {
	if s.Directory.Map() == nil {
		return nil, route.ErrBehind
	}
	if q.Search == nil {
		if q.Search, err = grep.Of(q.subject); err != nil {
			return nil, err
		}
	}
	s.applied.Await(ctx, uint64(q.At), timing.MinHedge) // before it takes a core
	if q.For != ForSize && len(q.Shards) >= minLongScan {
		defer cores.BeginLongWork()()
	}
	answer, turn := new(Scanned), scanTurn{ctx: ctx, cores: s.scanCores}
	for i := 0; i < len(q.Shards) && err == nil && (q.Limit == 0 || len(answer.Found) < q.Limit); i++ {
		turn.maxWork = min(q.MaxWork, turn.work+maxShardWork)
		if err = turn.goOn(); err == nil {
			err = s.scanShard(q, i, answer, &turn)
		}
	}
	if answer.Work = turn.end(); errors.Is(err, errTooMuchWork) {
		answer.Work, err = max(answer.Work, q.MaxWork), nil
	}
	return answer, err
}

func (s *Store) scanShard(q *scanQuery, index int, answer *Scanned, turn *scanTurn) error {
	shard := q.Shards[index]
	r := s.local(shard, q.At)
	if r == nil {
		return route.ErrBehind
	}
	if q.For == ForSize {
		return r.with(func() { answer.Bytes += r.currentSize(shard, r.head(shard)) })
	}
	at := q.At
	//sim:plant search-of-several-positions true
	if q.Latest {
		at = afterAll
	}
	doc, err := r.describeAt(shard, at)
	if err != nil || q.Since > 0 && doc.Version <= q.Since {
		return err
	}
	if doc.Exists && q.Search.ReadsContent() {
		body, _ := s.Bodies.Get(shard)
		defer body.Release()
		if body.Version == doc.Version {
			doc = body.Document
		} else if doc, err = r.document(shard, doc.Version); err != nil {
			return err
		}
	}
	finding, err := q.Search.Find(doc, turn.goOn)
	if q.For == ForDigests {
		answer.Found = append(answer.Found, ShardFinding{Index: index, Version: doc.Version, Digest: finding.Digest()})
	} else if finding.Matches {
		answer.Found = append(answer.Found, ShardFinding{index, doc.Version, finding.Digest(), finding})
	}
	return err
}

// describeAt returns the version of a shard that stood at a position, without its content.
func (r *replica) describeAt(shard readgate.ID, at readgate.Position) (doc readgate.Document, err error) {
	kept := true
	err = r.with(func() {
		h := r.head(shard)
		if h.version <= at {
			doc.Version, doc.Exists = h.version, h.exists
			return
		}
		r.revisionsBefore(shard, h, at+1, func(version readgate.Position, encoded []byte) bool {
			var rev Revision
			r.decode(encoded, &rev)
			doc = Describe(version, version, &rev.Revision).Document
			return false
		})
		// With no version it had yet to be created, unless that one has been trimmed.
		kept = doc.Version != 0 || h.only || r.trimmed.Position <= at
	})
	if err == nil && !kept {
		err = ErrGone
	}
	return doc, err
}

// document builds a version outside the arena.
func (r *replica) document(shard readgate.ID, version readgate.Position) (readgate.Document, error) {
	parts, err := (&contentQuery{ContentRequest: ContentRequest{Shard: shard, Want: version}}).answer(r)
	if err != nil {
		return readgate.Document{}, err
	}
	return parts.Document()
}
