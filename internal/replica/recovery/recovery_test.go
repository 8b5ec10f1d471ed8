package recovery

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/base/cores"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/replica/route"
	"readgate/internal/storage/pebbledb"
)

const pageBytes = route.MinStrideBytes

// A shelf is a node's files, of one partition.
type shelf struct {
	fs      vfs.FS
	adopted []string
}

func (s *shelf) ReadFile(_ int, name string, into []byte, at int64) error {
	file, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	_, err = io.ReadFull(io.NewSectionReader(file, at, int64(len(into))), into)
	return errors.Join(err, file.Close())
}

func (s *shelf) Holds(_ int, f File) bool { return slices.Contains(s.adopted, f.Name) }

func (s *shelf) Adopt(_ int, f File, from io.Reader) error {
	data, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	file, err := s.fs.Create(f.Name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.adopted = append(s.adopted, f.Name)
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

func (s *shelf) read(t *testing.T, name string) []byte {
	file, err := s.fs.Open(name)
	must(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	must(t, err)
	return data
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// A pair is a source and a target.
type pair struct {
	Target
	from, to *shelf
	records  *pebble.Batch
	files    []File
	// beforeCheckpoint runs when the source is asked for one, and may refuse.
	beforeCheckpoint func() error
	pinned           int
	endpoint         *rpc.Endpoint
}

func newPair(t *testing.T) *pair {
	p := &pair{from: &shelf{fs: vfs.NewMem()}, to: &shelf{fs: vfs.NewMem()}, beforeCheckpoint: func() error { return nil }}
	db, err := pebble.Open("db", &pebble.Options{FS: p.to.fs})
	must(t, err)
	p.records = db.NewIndexedBatch()
	p.Target = Target{
		Files: p.to, Stride: new(route.Stride), DB: db, Tables: sstable.WriterOptions{TableFormat: db.TableFormat()},
		Scratch: pebbledb.Env{FS: p.to.fs, Fatal: func(err error) { t.Error(err) }}, Began: func(uint64) {}, Copied: func(int64, bool) {},
	}
	net := memnet.New(1)
	source := rpc.New("source", net.Attach("source"))
	p.endpoint = rpc.New("target", net.Attach("target"))
	new(Sender).Serve(source, p.from, func(_ context.Context, _ int, records bool) (pin Pin, err error) {
		if records {
			if err := p.beforeCheckpoint(); err != nil {
				return pin, err
			}
			pin.Records = make([]*pebble.Iterator, 1)
			pin.Records[0], err = p.records.NewIter(nil)
		}
		p.pinned++
		pin.Files, pin.Release = slices.Clone(p.files), func() { p.pinned-- }
		return pin, err
	}, cores.Yield)
	source.Start()
	p.endpoint.Start()
	t.Cleanup(func() {
		must(t, errors.Join(source.Close(), p.endpoint.Close(), p.records.Close(), db.Close()))
		net.Close()
	})
	return p
}

func (p *pair) addFile(t *testing.T, name string, size int) {
	p.files = append(p.files, File{Name: name, Bytes: int64(size)})
	must(t, p.from.Adopt(0, File{Name: name}, bytes.NewReader(random(size))))
}

// copyRecords copies a partition whose records have some sizes, and compares the copy.
func copyRecords(t *testing.T, sizes ...int) {
	synctest.Test(t, func(t *testing.T) {
		p, values := newPair(t), make([][]byte, len(sizes))
		for i, size := range sizes {
			values[i] = random(size)
			must(t, p.records.Set([]byte{byte(i)}, values[i], nil))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must(t, p.CopyFrom(ctx, p.endpoint, "source"))
		for i, want := range values {
			if got, _, err := pebbledb.Get(p.DB, []byte{byte(i)}); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("record %d of %d bytes came as another of %d, with the error %v", i, len(want), len(got), err)
			}
		}
	})
}

func TestFilesComeBeforeTheCheckpointAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		must(t, p.records.Set([]byte("marker"), nil, nil))
		p.addFile(t, "large", 3*pageBytes+1)
		p.addFile(t, "even", pageBytes)
		p.beforeCheckpoint = func() error { return errCopyLost }
		if err := p.CopyFrom(t.Context(), p.endpoint, "source"); err == nil || len(p.to.adopted) != 2 {
			t.Fatalf("with no checkpoint it got %v, and %v", p.to.adopted, err)
		}
		p.beforeCheckpoint = func() error {
			p.addFile(t, "late", 1)
			return nil
		}
		must(t, p.CopyFrom(t.Context(), p.endpoint, "source"))
		if !slices.Equal(p.to.adopted, p.from.adopted) || p.pinned != 0 {
			t.Fatalf("it adopted %v, and left %d pins", p.to.adopted, p.pinned)
		}
		for _, name := range p.from.adopted {
			if !bytes.Equal(p.to.read(t, name), p.from.read(t, name)) {
				t.Errorf("%s differs", name)
			}
		}
	})
}

// A session's first part is one record, which grows with its reads.
func TestARecordOfAnySizeIsCopied(t *testing.T) {
	copyRecords(t, transport.MaxFrameBytes)
	copyRecords(t, 1, pageBytes, 0, pageBytes-1, 2*pageBytes+1, 7, pageBytes)
}
