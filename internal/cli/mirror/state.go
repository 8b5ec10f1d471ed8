package mirror

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// An entry is what is recorded of one file and its shard.
type entry struct {
	// base is what they last had in common, and version the shard's version with it, or 0 if that is not known.
	base    sum
	version readgate.Position
	// stamp is that of a file which holds the base, or zero.
	stamp stamp
	// pulls counts the changes that have come from the cluster.
	pulls uint64
	// moving is on its way to the shard, or to the file if inward is set. It may have arrived.
	moving   sum
	inward   bool
	conflict cause
	// vouched is what the file held when somebody settled its conflict. That is not doubted again.
	vouched sum
	// unfinished is set if the last try came to no end, so that the next does not depend on a change.
	unfinished bool
}

// Fields implements wire.Message.
func (e *entry) Fields(c *wire.Codec) {
	for _, s := range []*sum{&e.base, &e.moving, &e.vouched} {
		var stored string
		if *s != absent {
			stored = string(s[:])
		}
		c.String(&stored)
		copy(s[:], stored)
	}
	wire.Int(c, &e.version)
	wire.Int(c, &e.stamp)
	wire.Int(c, &e.pulls)
	wire.Int(c, &e.conflict)
	c.Bool(&e.unfinished)
	c.Bool(&e.inward)
}

const stateFormat = 1

// A bookmark is how far the directory as a whole has come.
type bookmark struct {
	Format int    `json:"format"`
	Prefix string `json:"prefix"`
	// Every change in the cluster through Since is in the directory, or its entry is unfinished or in conflict.
	Origin string            `json:"origin"`
	Since  readgate.Position `json:"since"`
	// Exclude has the patterns for which that is so.
	Exclude []string `json:"exclude"`
	// Head is git's, as it was when every file was last looked at.
	Head head `json:"head"`
}

// A key is one of these and a file's name.
const (
	bookmarkKey = 'a'
	baseKey     = 'b' // has the content of the base, since the cluster may keep it for only seconds
	conflictKey = 'c' // has the shard as the conflict's copy showed it: a byte that says whether it existed, and its content
	entryKey    = 'e'
	movingKey   = 'm' // has the content of the entry's moving, unless it has no base
	pastKey     = 'p' // is followed by the sum of an earlier base too, and has the entry's pulls when it was the base
)

func key(kind byte, name string) []byte { return append([]byte{kind}, name...) }

func keyOfPast(name string, of sum) []byte { return append(append(key(pastKey, name), 0), of[:16]...) }

// A state is the record of a directory. Only one process can have it open.
type state struct {
	db   *pebble.DB
	lock io.Closer
	bookmark

	mu      sync.Mutex
	entries map[string]entry
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openState(dir string) (*state, error) {
	lock, err := pebble.LockDirectory(dir, vfs.Default)
	if err != nil {
		return nil, fmt.Errorf("another readgate sync seems to be running on this directory (%w)", err)
	}
	s := &state{lock: lock, entries: map[string]entry{}}
	if s.db, err = pebble.Open(dir, &pebble.Options{Lock: lock, Logger: quietLogger{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatValueSeparation}); err != nil {
		err = errors.Join(err, lock.Close())
	} else if err = s.load(); err != nil {
		err = errors.Join(err, s.close())
	}
	if err != nil {
		return nil, fmt.Errorf("the record in %s cannot be read: delete it, and each file that differs from its shard becomes a conflict (%w)", dir, err)
	}
	return s, nil
}

func (s *state) load() (failure error) {
	stored, found, err := pebbledb.Get(s.db, key(bookmarkKey, ""))
	if err != nil || !found {
		return err
	}
	if json.Unmarshal(stored, &s.bookmark) != nil || s.Format != stateFormat {
		return errors.New("it is of another release")
	}
	err = pebbledb.Scan(s.db, key(entryKey, ""), key(entryKey+1, ""), func(key, value []byte) bool {
		var e entry
		failure = wire.Unmarshal(value, &e)
		s.entries[string(key[1:])] = e
		return failure == nil
	})
	return errors.Join(err, failure)
}

func (s *state) close() error { return errors.Join(s.db.Close(), s.lock.Close()) }

func (s *state) entry(name string) entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.entries[name]
}

// names returns those of the entries that match.
func (s *state) names(match func(string, *entry) bool) (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var e entry
	var name string
	for name, e = range s.entries {
		if match(name, &e) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// mark stores a bookmark. With forget it drops all else.
func (s *state) mark(b bookmark, forget bool) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	if forget {
		_ = batch.DeleteRange(key(bookmarkKey+1, ""), []byte{0xff}, nil) // only an indexed batch can fail
		s.mu.Lock()
		clear(s.entries)
		s.mu.Unlock()
	}
	b.Format = stateFormat
	encoded, _ := json.Marshal(b) // strings and numbers always encode
	_ = batch.Set(key(bookmarkKey, ""), encoded, nil)
	s.bookmark = b
	return batch.Commit(pebble.Sync)
}

// text returns the one with a sum, and whether its bytes are under a key.
func (s *state) text(kind byte, name string, want sum) (text, bool, error) {
	content, found, err := pebbledb.Get(s.db, key(kind, name))
	return text{want, content}, found && textOf(content).sum == want, err
}

// shownInConflict returns the shard as it was when the conflict's copy was made.
func (s *state) shownInConflict(name string) (text, error) {
	stored, _, err := pebbledb.Get(s.db, key(conflictKey, name))
	if content, existed := bytes.CutPrefix(stored, []byte{1}); existed {
		return textOf(content), err
	}
	return text{}, err
}

// past reports whether some content was once a file's base, and how many pulls it had had by then.
func (s *state) past(name string, content sum) (pulls uint64, found bool, err error) {
	stored, found, err := pebbledb.Get(s.db, keyOfPast(name, content))
	pulls, _ = binary.Uvarint(stored)
	return pulls, found, err
}

// An update changes some entries, all or none.
type update struct {
	state   *state
	batch   *pebble.Batch
	entries map[string]entry
}

func (s *state) update() *update { return &update{s, s.db.NewBatch(), map[string]entry{}} }

func (u *update) set(name string, e entry) {
	u.entries[name] = e
	_ = u.batch.Set(key(entryKey, name), wire.Marshal(&e), nil)
}

// rebase gives an entry another base. pulled is set if that was made in the cluster.
func (u *update) rebase(name string, e *entry, base text, pulled bool) {
	if base.sum != e.base && pulled {
		e.pulls++
	}
	if e.moving != absent {
		_ = u.batch.Delete(key(movingKey, name), nil)
	}
	e.base, e.version, e.stamp, e.moving, e.inward = base.sum, 0, 0, absent, false
	_ = u.batch.Set(key(baseKey, name), base.bytes, nil)
	if len(base.bytes) > 0 { // every file is empty for a moment while it is saved
		_ = u.batch.Set(keyOfPast(name, base.sum), binary.AppendUvarint(nil, e.pulls), nil)
	}
}

func (u *update) intend(name string, e *entry, moving text, inward bool) {
	if e.moving, e.inward = moving.sum, inward; e.base != absent {
		_ = u.batch.Set(key(movingKey, name), moving.bytes, nil)
	}
}

func (u *update) showInConflict(name string, shard text) {
	var stored []byte
	if shard.sum != absent {
		stored = append([]byte{1}, shard.bytes...)
	}
	_ = u.batch.Set(key(conflictKey, name), stored, nil)
}

func (u *update) endConflict(name string, e *entry) {
	e.conflict = noCause
	_ = u.batch.Delete(key(conflictKey, name), nil)
}

// commit makes the changes so far durable. More may follow.
func (u *update) commit() error {
	if u.batch.Empty() {
		return nil
	}
	if err := u.batch.Commit(pebble.Sync); err != nil {
		return err
	}
	u.state.mu.Lock()
	defer u.state.mu.Unlock()
	for name, e := range u.entries {
		u.state.entries[name] = e
	}
	u.batch.Reset()
	clear(u.entries)
	return nil
}
