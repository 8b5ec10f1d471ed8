package tombstone

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// A run is an immutable file of sorted marks. It has no index: marks are hashes, so the pages share the
// range of marks evenly, and a mark's value names its home. A page that is too full spills into the next.
type run struct {
	id uint64 // random, so that it means the same bytes on every node
	// planned is the count for which the file was laid out, and count what it has: fewer if there were duplicates.
	planned, count int64
	pages          int64
	old            bool

	// These are not stored.
	filter  atomic.Pointer[filter]
	damaged atomic.Bool
	kept    keptFile
}

// fillPercent is how full the average page is. At 96, two lookups in a thousand need a second page.
const fillPercent = 96

func (r *run) Fields(c *wire.Codec) {
	wire.Int(c, &r.id)
	wire.Int(c, &r.planned)
	wire.Int(c, &r.count)
	wire.Int(c, &r.pages)
	c.Bool(&r.old)
}

// A file's name has the format's version, the partition and the run's ID.
const nameFormat = "v1-%03d-%016x.run"

func (r *run) file(partition int) File {
	return File{fmt.Sprintf(nameFormat, partition, r.id), r.pages * pageBytes}
}

func parseName(name string) (partition int, id uint64, ok bool) {
	_, err := fmt.Sscanf(name, nameFormat, &partition, &id)
	return partition, id, err == nil && fmt.Sprintf(nameFormat, partition, id) == name
}

func (r *run) lowBits() uint { return min(maxLowBits, uint(64-bits.Len64(uint64(r.planned)))) }

// homes returns the number of pages that are some mark's home. Any after them have only what has spilled.
func (r *run) homes() int64 {
	needed := r.planned*int64(r.lowBits()+1) + 1<<(64-r.lowBits())
	return needed/(pageBits*fillPercent/100) + 1
}

// scale returns the one of n equal parts of all marks that has m.
func scale(m Mark, n int64) int64 {
	part, _ := bits.Mul64(uint64(m), uint64(n))
	return int64(part)
}

// A reader has a run's file open, unless that is missing.
type reader struct {
	*run
	file vfs.File
}

func (s *Set) open(r *run, options ...vfs.OpenOption) (reader, error) {
	return s.store.open(s.partition, r, options...)
}

func (s *Store) open(partition int, r *run, options ...vfs.OpenOption) (reader, error) {
	file, err := s.FS.Open(s.path(r.file(partition).Name), options...)
	if isDamage(err) {
		return reader{run: r}, nil
	}
	return reader{r, file}, err
}

func isDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || pebbledb.Unreadable(err)
}

func (r reader) close() {
	if r.file != nil {
		_ = r.file.Close() // it has only been read
	}
}

// maxReadPages is the most that one system call reads.
const maxReadPages = 32

var pagePool = sync.Pool{New: func() any { return new([maxReadPages * pageBytes]byte) }}

// read appends the marks that are in a range, sorted. It also returns the parts of the range in which damage may have taken some.
func (r reader) read(into Marks, within Range) (_ Marks, lost []Range, _ error) {
	buffer := pagePool.Get().(*[maxReadPages * pageBytes]byte)
	defer pagePool.Put(buffer)
	var ready []byte
	homes, from, losing := r.homes(), len(into), false
	last := scale(within.Last, homes)
	for number, spills := scale(within.First, homes), false; number < r.pages && (number <= last || spills); number++ {
		if len(ready) == 0 {
			ready = buffer[:min(max(1, last-number+1), maxReadPages)*pageBytes]
			if err := r.fill(ready, number); err != nil {
				return into, nil, err
			}
		}
		p, had := (*page)(ready), len(into)
		if ready = ready[pageBytes:]; !p.intact(r.id, number) {
			if r.damaged.Store(true); !losing {
				lost, losing = append(lost, within), true
				if had > from {
					lost[len(lost)-1].First = into[had-1]
				}
			}
			spills = false // the rest of the range is lost in any case
			continue
		}
		if into, spills = p.decode(into, r.lowBits(), within); losing && len(into) > had {
			lost[len(lost)-1].Last, losing = into[had], false
		}
	}
	return into, lost, nil
}

// fill reads pages. What the file lacks, or the disk cannot give, is zero, and so is not intact.
func (r reader) fill(pages []byte, first int64) (err error) {
	n := 0
	if r.file != nil {
		n, err = r.file.ReadAt(pages, first*pageBytes)
	}
	if clear(pages[n:]); isDamage(err) {
		return nil
	}
	return err
}
