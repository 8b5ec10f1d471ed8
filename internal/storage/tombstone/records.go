package tombstone

import (
	"encoding/binary"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// A set's owner stores records for it. The one with the empty key is the manifest. Each other has a number
// for its key, and is a chunk: marks that became pending between two checkpoints.

type chunk struct {
	epoch readgate.Epoch
	marks Marks
}

func (k *chunk) Fields(c *wire.Codec) {
	wire.Int(c, &k.epoch)
	k.marks.Fields(c)
}

func (m *manifest) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &m.shelves) {
		if c.Reading() {
			m.shelves[i] = new(shelf)
		}
		m.shelves[i].Fields(c)
	}
	wire.Ints(c, &m.retired)
}

// saving is what a set knows of its records.
type saving struct {
	changed     bool // the manifest has, since it was saved
	nextChunk   uint64
	staleChunks []uint64
	// named are the files in the manifest that was saved last. It holds them, as the set holds its runs.
	named []File
}

// A Record is one key and value. A nil value deletes it.
type Record struct{ Key, Value []byte }

func chunkKey(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// Save hands the changes to the set's records to store. That must put them in the database as one batch
// before it returns nil; they are then taken to be durable after the next Store.Flush.
// It may run under the lock that the owner holds for Add, but not at the same time as another Save or Close.
func (s *Set) Save(store func([]Record) error) error {
	var records []Record
	s.mu.Lock()
	for _, number := range s.staleChunks {
		records = append(records, Record{Key: chunkKey(number)})
	}
	s.staleChunks = nil
	for _, sh := range s.shelves {
		if len(sh.unsaved) > 0 {
			records = append(records, Record{chunkKey(s.nextChunk), wire.Marshal(&chunk{sh.epoch, sh.unsaved})})
			sh.chunks, sh.unsaved, s.nextChunk = append(sh.chunks, s.nextChunk), nil, s.nextChunk+1
		}
	}
	var former []File
	if s.changed {
		records = append(records, Record{Value: wire.Marshal(&s.manifest)})
		former, s.named, s.changed = s.named, s.files(), false
		s.store.hold(s.named)
	}
	s.mu.Unlock()
	if err := store(records); err != nil {
		return err
	}
	s.store.releaseAfterFlush(former)
	s.store.wake()
	return nil
}

func (s *Set) files() (files []File) {
	for _, sh := range s.shelves {
		files = append(files, s.filesOf(sh.runs)...)
	}
	return files
}

func (s *Set) filesOf(runs []*run) (files []File) {
	for _, r := range runs {
		files = append(files, r.file(s.partition))
	}
	return files
}

// forgetChunks has the next Save delete a shelf's chunks.
func (s *Set) forgetChunks(sh *shelf) {
	s.staleChunks, sh.chunks = append(s.staleChunks, sh.chunks...), nil
}

// ErrBadRecord means that a set's records are not what it saved.
var ErrBadRecord = errors.New("a record of tombstones is malformed")

// Load returns a partition's set, given all of its records in the order of their keys; a new one has none.
// It opens no file. The partition's files that the records do not name are deleted after the next Flush.
func (s *Store) Load(partition int, records []Record) (*Set, error) {
	set := &Set{store: s, partition: partition}
	set.changed = len(records) == 0
	for i, record := range records {
		var k chunk
		switch {
		case i == 0 && len(record.Key) == 0 && wire.Unmarshal(record.Value, &set.manifest) == nil:
		case i > 0 && len(record.Key) == 8 && wire.Unmarshal(record.Value, &k) == nil && !set.refusesKeys(k.epoch):
			sh, number := set.shelf(k.epoch), binary.BigEndian.Uint64(record.Key)
			sh.tail, sh.chunks, set.nextChunk = append(sh.tail, k.marks...), append(sh.chunks, number), number+1
		default:
			return nil, ErrBadRecord
		}
	}
	for _, sh := range set.shelves {
		sh.pending()
		if len(sh.young()) < len(sh.runs) {
			s.hasOld.Store(true)
		}
	}
	set.noteHoles()
	set.named = set.files()
	s.hold(slices.Concat(set.named, set.named))
	s.enter(set)
	return set, nil
}

// Close ends the set's use. What it has saved stays, until its partition is loaded again or dropped.
func (s *Set) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.closed = true
		s.store.leave(s, s.named)
		for _, sh := range s.shelves {
			s.release(sh.runs)
		}
	}
}
