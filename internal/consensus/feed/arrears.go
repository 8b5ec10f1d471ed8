package feed

import (
	"context"
	"errors"

	"readgate/internal/base/wait"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A copy of arrears is some stretches, each encoded in one entry of the log. They have only the entries with events of
// the partitions in arrears, and only those events. The last batch of all is kept too, for its stamp.

// ReadArrears calls visit with each stretch of a copy, until that returns false. It fails with ErrCut if the copy has been given up for a later one.
func (p *Source) ReadArrears(ctx context.Context, a *cluster.Arrears, visit func(*Stretch) bool) error {
	log := p.Feed().log
	defer log.asked.forget(p.RPC)
	for after := a.First - 1; after < a.Last; {
		if err := log.fill(ctx, Request{After: after, arrears: true}); errors.Is(err, ErrCut) {
			return err
		} else if err != nil {
			if !wait.For(ctx, retryAfter) {
				return ctx.Err()
			}
			continue
		}
		for _, e := range log.take(len(log.ahead.Entries)).Entries {
			if after = e.Index; after > a.Last || len(e.Batch) == 0 {
				continue
			}
			stretch := new(Stretch)
			if err := wire.Unmarshal(e.Batch, stretch); err != nil {
				return err
			}
			for i := range stretch.Entries {
				passOverLost(&stretch.Entries[i], p.Directory.Map())
			}
			if !visit(stretch) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// fillInArrears gives an entry, in place of its batch, any stretch of arrears that it has.
func fillInArrears(e *Entry, data []byte) error {
	opened, err := bundle.Open(data)
	e.Batch = opened.Arrears
	return err
}

// CopyArrears makes the copy that next describes. The log has what follows an index, and the earlier copy,
// which may be nil, has the rest. It calls put with each encoded stretch, which has about pieceBytes.
func (p *Source) CopyArrears(ctx context.Context, earlier, next *cluster.Arrears, cut uint64, pieceBytes int, put func([]byte)) error {
	c := copier{partitions: next.Partitions(), pieceBytes: pieceBytes, put: put}
	if earlier != nil {
		//sim:plant earlier-arrears-dropped skip
		if err := p.ReadArrears(ctx, earlier, func(s *Stretch) bool { return c.take(s, cut) }); err != nil {
			return err
		}
	}
	for log, after := p.Feed(), cut; after < next.Through && c.err == nil; {
		stretch, err := log.Next(ctx, after, &c.partitions)
		if err != nil {
			return err
		}
		c.take(stretch, next.Through)
		after = stretch.Entries[len(stretch.Entries)-1].Index
	}
	if c.err == nil {
		c.piece.Entries = append(c.piece.Entries, Entry{Index: next.Through, Batch: c.stamp})
		put(wire.Marshal(&c.piece))
	}
	return c.err
}

type copier struct {
	partitions cluster.PartitionSet
	pieceBytes int
	put        func([]byte)

	piece Stretch
	bytes int
	stamp []byte // the last batch, without its events
	err   error
}

// take copies the entries of a stretch up to an index, and reports whether all is well and the copy may have more up to there.
func (c *copier) take(s *Stretch, through uint64) bool {
	for _, e := range s.Entries {
		if e.Index > through || c.err != nil {
			return false
		}
		if len(e.Batch) == 0 {
			continue
		}
		batch := event.Open(e.Batch)
		batch.Header.Map = nil
		c.stamp = wire.Marshal(&batch.Header)
		kept := c.stamp
		for batch.Next() {
			if batch.Event.Kind != event.KindSentSet && c.partitions.Has(batch.Event.Partition) {
				kept = wire.Append(kept, &batch.Event)
			}
		}
		if c.err = batch.Err(); len(kept) > len(c.stamp) {
			c.add(Entry{Index: e.Index, Batch: kept})
		}
	}
	return c.err == nil
}

func (c *copier) add(e Entry) {
	if c.piece.Entries, c.bytes = append(c.piece.Entries, e), c.bytes+len(e.Batch); c.bytes >= c.pieceBytes {
		c.put(wire.Marshal(&c.piece))
		c.piece, c.bytes = Stretch{}, 0
	}
}
