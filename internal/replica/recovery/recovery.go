// Package recovery copies one partition's checkpoint from a node's database into another's,
// a page at a time. It knows nothing of what the records mean.
//
// All pages come from one iterator, and so from one checkpoint. If a page is lost, the copy
// starts again. A page may end inside a record, since a session's can be larger than any frame.
package recovery

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	// A page holds up its lane, and must arrive before its sender gives the copy up for idle.
	copyPageBytes = 256 << 10

	errCopyLost rpc.Error = "the copy is unknown, or a page of it was lost"
)

// A Target is the place for a copy.
type Target struct {
	DB        *pebble.DB
	Partition int
	// Marker is the key whose presence means that the partition is on disk.
	Marker []byte
	// Erase deletes all of a partition's keys.
	Erase func(partition int)
	// Copied is told how many of a partition's pages have come, after each.
	Copied func(partition, pages int)
}

// CopyFrom replaces what the database has of a partition with a peer's checkpoint.
// Batches reach the disk in order, and the checkpoint's own record goes last, so a
// crash leaves the old replica, the new one or none.
func (t *Target) CopyFrom(ctx context.Context, endpoint *rpc.Endpoint, source string) error {
	var last, begun []byte // begun is the start of the record in which the page before ended
	for request := (copyRequest{partition: t.Partition}); ; request.page++ {
		var page copyPage
		if err := endpoint.CallWatched(ctx, source, rpc.Copy, &request, &page); err != nil {
			return err
		}
		if request.id = page.id; request.page == 0 {
			t.Erase(t.Partition)
		}
		t.Copied(t.Partition, request.page+1)
		batch := t.DB.NewBatch()
		var err error
		for i, record := range page.records {
			if begun != nil {
				record.value, begun = append(begun, record.value...), nil
			}
			switch {
			case page.unfinished && i == len(page.records)-1:
				begun = record.value
			case bytes.Equal(record.key, t.Marker):
				last = record.value
			default:
				err = errors.Join(err, batch.Set(record.key, record.value, nil))
			}
		}
		if page.final {
			err = errors.Join(err, batch.Set(t.Marker, last, nil))
		}
		if err = errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()); err != nil || page.final {
			return err
		}
	}
}

type copyRequest struct {
	id        uint64 // from the first page, so that all come from one checkpoint
	partition int
	page      int
}

func (r *copyRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.id)
	wire.Int(c, &r.partition)
	wire.Int(c, &r.page)
}

type copyPage struct {
	id      uint64
	records []copyRecord
	// unfinished is set if the last record's value goes on in the next page's first record.
	unfinished bool
	final      bool
}

type copyRecord struct{ key, value []byte }

func (p *copyPage) Fields(c *wire.Codec) {
	wire.Int(c, &p.id)
	for i := range wire.Len(c, &p.records) {
		c.Bytes(&p.records[i].key)
		c.Bytes(&p.records[i].value)
	}
	c.Bool(&p.unfinished)
	c.Bool(&p.final)
}

// A Sender holds the copies that peers are taking, between their pages.
type Sender struct {
	begin func(ctx context.Context, partition int) (*pebble.Iterator, error)

	mu   sync.Mutex
	open map[copyRequest]*openCopy // by the request expected next
}

type openCopy struct {
	iterator *pebble.Iterator // it sees the database as it was when it was made
	sent     int              // bytes of the iterator's value
	used     time.Time
}

// Serve registers the sender's handler. For each new copy, begin returns an iterator over one checkpoint of the partition.
func (s *Sender) Serve(endpoint *rpc.Endpoint, begin func(ctx context.Context, partition int) (*pebble.Iterator, error)) {
	s.begin = begin
	rpc.OnCall(endpoint, rpc.Copy, s.serveCopy)
}

func (s *Sender) serveCopy(ctx context.Context, request *copyRequest) (*copyPage, error) {
	c := s.take(*request)
	if c == nil {
		if request.page != 0 {
			return nil, errCopyLost
		}
		iterator, err := s.begin(ctx, request.partition)
		if err != nil {
			return nil, err
		}
		iterator.First()
		c, request.id = &openCopy{iterator: iterator}, rand.Uint64()
	}
	page, size := &copyPage{id: request.id}, 0
	for it := c.iterator; it.Valid() && size < copyPageBytes; it.Next() {
		rest := it.Value()[c.sent:]
		piece := rest[:min(len(rest), copyPageBytes-size)]
		page.records = append(page.records, copyRecord{bytes.Clone(it.Key()), bytes.Clone(piece)})
		if page.unfinished = len(piece) < len(rest); page.unfinished {
			c.sent += len(piece)
			break
		}
		c.sent, size = 0, size+len(it.Key())+len(piece)
	}
	if page.final = !c.iterator.Valid(); page.final {
		return page, c.iterator.Close()
	}
	request.page++
	s.keep(*request, c)
	return page, nil
}

func (s *Sender) take(next copyRequest) *openCopy {
	s.mu.Lock()
	defer s.mu.Unlock()
	open := s.open[next]
	delete(s.open, next)
	return open
}

func (s *Sender) keep(next copyRequest, open *openCopy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[copyRequest]*openCopy{}
	}
	open.used, s.open[next] = time.Now(), open
}

// CloseOlder ends the copies that nobody has asked about for a while.
func (s *Sender) CloseOlder(idle time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for next, open := range s.open {
		if time.Since(open.used) >= idle {
			_ = open.iterator.Close() // it is not read from again
			delete(s.open, next)
		}
	}
}
