package recovery

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// A Pin keeps a partition as it was at one moment.
type Pin struct {
	Files   []File
	Release func() // lets the files go
	// Records, if they were asked for, are those of the checkpoint that goes with the files, in one or more
	// ranges of keys. It reaches Index in the log.
	Records []*pebble.Iterator
	Index   uint64
}

// Close ends the pin.
func (p *Pin) Close() {
	p.Release()
	for _, keys := range p.Records {
		_ = keys.Close() // a page has reported any failure that matters
	}
}

// A Sender holds the copies that peers are taking, between their pages.
type Sender struct {
	files Files
	pin   func(ctx context.Context, partition int, records bool) (Pin, error)
	// giveWay begins each page, and returns the function that ends it.
	giveWay func(context.Context) (done func())

	mu   sync.Mutex
	open map[uint64]*openCopy // without those that are being read
}

type openCopy struct {
	Pin
	partition int
	from      int64 // bytes of pages of records that have been sent
	ranges    int   // that have been sent whole
	sent      int   // bytes of the next one's present value
	used      time.Time
}

// Serve registers the sender's handlers.
func (s *Sender) Serve(endpoint *rpc.Endpoint, files Files, pin func(ctx context.Context, partition int, records bool) (Pin, error),
	giveWay func(context.Context) (done func())) {
	s.files, s.pin, s.giveWay, s.open = files, pin, giveWay, map[uint64]*openCopy{}
	rpc.OnCall(endpoint, rpc.Pin, s.servePin)
	rpc.OnCall(endpoint, rpc.Copy, s.serveCopy)
}

func (s *Sender) serveCopy(ctx context.Context, request *copyRequest) (page *copyPage, err error) {
	defer s.giveWay(ctx)()
	c := s.take(request.id)
	switch {
	case c == nil:
		return nil, errCopyLost
	case request.bytes <= 0 || request.bytes > route.MaxStrideBytes:
		err = errCopyLost
	case request.file != "":
		page, err = s.readFile(c, request)
	case c.Records == nil || request.from != c.from:
		err = errCopyLost
	default:
		if page, err = c.readRecords(int(request.bytes)); page.final {
			c.close()
			return page, err
		}
	}
	s.keep(request.id, c)
	return page, err
}

func (s *Sender) servePin(ctx context.Context, request *pinRequest) (*pinned, error) {
	defer s.take(request.replaces).close()
	pin, err := s.pin(ctx, request.partition, request.records)
	if err != nil {
		return nil, err
	}
	for _, keys := range pin.Records {
		keys.First()
	}
	answer := &pinned{rand.Uint64(), pin.Files, pin.Index}
	s.keep(answer.id, &openCopy{Pin: pin, partition: request.partition})
	return answer, nil
}

func (s *Sender) readFile(c *openCopy, request *copyRequest) (*copyPage, error) {
	i := slices.IndexFunc(c.Files, func(f File) bool { return f.Name == request.file })
	from := request.from
	if i < 0 || from < 0 || from > c.Files[i].Bytes {
		return nil, errCopyLost
	}
	left := c.Files[i].Bytes - from
	page := &copyPage{data: make([]byte, min(left, request.bytes)), final: left <= request.bytes}
	return page, s.files.ReadFile(c.partition, request.file, page.data, from)
}

func (c *openCopy) readRecords(pageBytes int) (*copyPage, error) {
	const usualOvershootBytes = 1 << 10
	page, out, it := new(copyPage), wire.Writer(make([]byte, 0, pageBytes+usualOvershootBytes)), c.Records[c.ranges]
	for ; it.Valid() && len(out.Buffer()) < pageBytes; it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return &copyPage{final: true}, err
		}
		key, rest := it.Key(), value[c.sent:]
		piece := rest[:min(len(rest), pageBytes-len(out.Buffer()))]
		out.Bytes(&key)
		out.Bytes(&piece)
		if page.unfinished = len(piece) < len(rest); page.unfinished {
			c.sent += len(piece)
			break
		}
		c.sent = 0
	}
	if page.endsRange = !it.Valid(); page.endsRange {
		c.ranges++
	}
	page.data, page.final = out.Buffer(), c.ranges == len(c.Records) || it.Error() != nil
	c.from += int64(len(page.data))
	return page, it.Error()
}

// close does nothing to a nil copy.
func (c *openCopy) close() {
	if c != nil {
		c.Close()
	}
}

func (s *Sender) take(id uint64) *openCopy {
	s.mu.Lock()
	defer s.mu.Unlock()
	open := s.open[id]
	delete(s.open, id)
	return open
}

func (s *Sender) keep(id uint64, open *openCopy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	open.used, s.open[id] = time.Now(), open
}

// CloseOlder ends the copies that nobody has asked about for a while.
func (s *Sender) CloseOlder(idle time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, open := range s.open {
		if time.Since(open.used) >= idle {
			open.close()
			delete(s.open, id)
		}
	}
}
