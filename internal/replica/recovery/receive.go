package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/room"
)

// syncEveryBytes of a table are handed to the disk at a time, so that its last sync does not hold up the log's.
const syncEveryBytes = 512 << 10

// A Target is the place for a copy.
type Target struct {
	Partition int
	Files     Files
	DB        *pebble.DB
	// Tables is how to write a table for DB, and Scratch a directory to do that in.
	Tables  sstable.WriterOptions
	Scratch pebbledb.Env
	Stride  *route.Stride // the size of a page
	// Began is called once the source has a checkpoint, with its index in the log. It must delete all of the partition's keys.
	Began func(index uint64)
	// Copied is told of bytes that have come, or that the node turns out to have.
	Copied func(bytes int64, had bool)
}

// A copying is one try at a copy.
type copying struct {
	*Target
	ctx      context.Context
	endpoint *rpc.Endpoint
	source   string
	pin      pinned          // the last
	has      map[string]bool // files
}

// CopyFrom replaces what the node has of a partition with a peer's. The database takes all the
// records at once, after the files that they name, so a crash leaves the old replica, the new one or none.
func (t *Target) CopyFrom(ctx context.Context, endpoint *rpc.Endpoint, source string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &copying{Target: t, ctx: ctx, endpoint: endpoint, source: source, has: map[string]bool{}}
	if err := c.repin(false); err != nil {
		return err
	}
	if err := c.copyFiles(); err != nil {
		return err
	}
	if err := c.repin(true); err != nil {
		return err
	}
	t.Began(c.pin.index)
	if err := c.copyFiles(); err != nil {
		return err
	}
	return c.copyRecords()
}

func (c *copying) repin(records bool) error {
	request := pinRequest{c.Partition, records, c.pin.id}
	return c.endpoint.CallWatched(c.ctx, c.source, rpc.Pin, &request, &c.pin)
}

func (c *copying) copyFiles() error {
	for _, f := range c.pin.files {
		switch {
		case c.has[f.Name]:
		case c.Files.Holds(c.Partition, f):
			c.Copied(f.Bytes, true)
		default:
			if err := c.Files.Adopt(c.Partition, f, c.pages(f.Name)); err != nil {
				return fmt.Errorf("%s: %w", f.Name, err)
			}
		}
		c.has[f.Name] = true
	}
	return nil
}

// copyRecords makes a table of each range. One that spanned them would overlap all other partitions'.
func (c *copying) copyRecords() (err error) {
	var paths []string
	for pages := c.pages(""); !pages.ended && err == nil; {
		paths = append(paths, c.Scratch.In(fmt.Sprintf("%d-%d.sst", c.Partition, len(paths))).Dir)
		err = c.copyRange(pages, paths[len(paths)-1])
	}
	if err == nil {
		return c.onDisk(c.DB.Ingest(context.Background(), paths)) // which takes the files away
	}
	for _, path := range paths {
		err = errors.Join(err, c.Scratch.FS.Remove(path))
	}
	return err
}

func (c *copying) copyRange(pages *pager, path string) error {
	file, err := c.Scratch.FS.Create(path, room.CanWait)
	if err != nil {
		return c.onDisk(err)
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncEveryBytes})), c.Tables)
	return errors.Join(fill(table, pages), c.onDisk(table.Close()))
}

// onDisk stops the node if its own disk has failed.
func (c *copying) onDisk(err error) error {
	if err != nil && !errors.Is(err, room.ErrPutOff) {
		c.Scratch.Fatal(err)
	}
	return err
}

func fill(table *sstable.Writer, pages *pager) error {
	var begun []byte // the start of the record in which the page before ended
	for ended := false; !ended; {
		page, err := pages.next()
		if err != nil {
			return err
		}
		ended = page.endsRange || page.final
		in := wire.Reader(page.data)
		for len(in.Buffer()) > 0 {
			var key, value []byte
			in.Bytes(&key)
			if in.Bytes(&value); begun != nil {
				value, begun = append(begun, value...), nil
			}
			if page.unfinished && len(in.Buffer()) == 0 {
				begun = value
			} else if err := table.Set(key, value); err != nil {
				return err // which Close reports again
			}
		}
		if err := in.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// A pager reads a file or the records. It asks for each page while the one before is being stored.
type pager struct {
	*copying
	arriving chan arrival
	ended    bool
	unread   []byte // for Read
}

type arrival struct {
	page *copyPage
	err  error
}

func (c *copying) pages(file string) *pager {
	p := &pager{copying: c, arriving: make(chan arrival)}
	request := copyRequest{id: c.pin.id, file: file}
	go func() {
		for ended := false; !ended; {
			page, began := new(copyPage), time.Now()
			request.bytes = c.Stride.Bytes()
			err := c.endpoint.CallWatched(c.ctx, c.source, rpc.Copy, &request, page)
			request.from += int64(len(page.data))
			c.Stride.Took(int64(len(page.data)), time.Since(began))
			select {
			case p.arriving <- arrival{page, err}:
				ended = err != nil || page.final
			case <-c.ctx.Done():
				return
			}
		}
	}()
	return p
}

func (p *pager) next() (*copyPage, error) {
	select {
	case a := <-p.arriving:
		if p.ended = a.err != nil || a.page.final; a.err == nil {
			p.Copied(int64(len(a.page.data)), false)
		}
		return a.page, a.err
	case <-p.ctx.Done():
		return nil, p.ctx.Err()
	}
}

func (p *pager) Read(into []byte) (int, error) {
	if len(p.unread) == 0 {
		if p.ended {
			return 0, io.EOF
		}
		page, err := p.next()
		if err != nil {
			return 0, err
		}
		p.unread = page.data
	}
	n := copy(into, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}
