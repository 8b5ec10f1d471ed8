package mirror

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/cli/worktree"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// An entry is what is recorded of one file and its shard.
type entry struct {
	// base is what they last had in common, and version the shard's version with it, or an earlier one.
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

	// born is when the file was created that was last seen: with the base, or in the conflict.
	born int64
	// mark is where git stood when the file last held the base, in JSON. The bookmark's may be later, and counts unless the entry is unsettled.
	mark string
	// looked is where git stood when the conflict was last looked at, and shown the version that its copy has.
	looked string
	shown  readgate.Position
	// planted is set if its shard came while git ignored the name, and nothing of the file has been sent since.
	planted bool
}

// removal stands in entry.moving for a deletion.
var removal = sum{1}

// unsettled reports whether the file may have been out of step at the last pass.
func (e *entry) unsettled() bool { return e.unfinished || e.conflict != noCause }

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
	if c.Added(1, true) {
		wire.Int(c, &e.born)
		c.String(&e.mark)
		c.String(&e.looked)
		wire.Int(c, &e.shown)
	}
	if c.Added(2, e.planted) {
		c.Bool(&e.planted)
	}
}

// Format 1 has an oldHead in place of marks.
const stateFormat = 2

// A bookmark is how far the directory as a whole has come.
type bookmark struct {
	Format int    `json:"format"`
	Prefix string `json:"prefix"`
	// Every change in the cluster through Since is in the directory, or its entry is unfinished or in conflict.
	Origin string            `json:"origin"`
	Since  readgate.Position `json:"since"`
	// Exclude has the patterns for which that is so.
	Exclude []string `json:"exclude"`
	// Marks has where each repository stood when every file was last looked at, by its checkout's key.
	Marks map[string]worktree.Mark `json:"marks"`
	Head  oldHead                  `json:"head,omitzero"`
}

// An oldHead has the branch, and the last bytes of the log of HEAD in hexadecimal.
type oldHead struct{ Branch, Last string }

var loggedMove = regexp.MustCompile(` ([[:xdigit:]]{40,}) [^\n]*> (\d+) [-+]\d{4}`)

// upgrade makes a bookmark of format 2. Every file and shard is then looked at, since format 1 has no births, and passed over more names.
func (s *state) upgrade() {
	log, _ := hex.DecodeString(s.Head.Last)
	var mark worktree.Mark
	if moves := loggedMove.FindAllSubmatch(log, -1); moves != nil {
		last := moves[len(moves)-1]
		mark = worktree.Mark{Branch: "HEAD", Commit: string(last[1]), LastMove: string(last[1]) + " " + string(last[2])}
		if strings.HasPrefix(s.Head.Branch, "refs/") {
			mark.Branch = s.Head.Branch
		}
	}
	s.Marks = map[string]worktree.Mark{"": mark}
	for name, e := range s.entries {
		e.stamp = 0
		s.entries[name] = e
	}
}

// A key is one of these and a file's name.
const (
	bookmarkKey = 'a'
	baseKey     = 'b' // has the content of the base, since the cluster may keep it for only seconds
	conflictKey = 'c' // has the shard as the conflict's copy showed it: a byte that says whether it existed, and its content
	entryKey    = 'e'
	ignoredKey  = 'i' // has a withholding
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
	withheld map[string]withholding

	mu      sync.Mutex
	entries map[string]entry
}

// A fatalLogger is told of what Pebble cannot go on after.
type fatalLogger struct {
	pebble.Logger
	fatal func(error)
}

func (fatalLogger) Infof(string, ...any) {}

func (l fatalLogger) Fatalf(format string, args ...any) { l.fatal(fmt.Errorf(format, args...)) }

// isFull reports whether a disk takes no more, which says nothing of what it has.
func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) || errors.Is(err, syscall.EROFS)
}

func openState(dir string, die func(error)) (*state, error) {
	unwritable := func(err error) error {
		return fmt.Errorf("the record in %s cannot be written: if its disk is full, make room and run the sync again (%w)", dir, err)
	}
	fatal := func(err error) { die(unwritable(err)) }
	lock, err := pebble.LockDirectory(dir, vfs.Default)
	if isFull(err) {
		return nil, unwritable(err)
	} else if err != nil {
		return nil, fmt.Errorf("another readgate sync seems to be running on this directory (%w)", err)
	}
	s := &state{lock: lock, entries: map[string]entry{}, withheld: map[string]withholding{}}
	options := &pebble.Options{
		Lock: lock, Logger: fatalLogger{pebble.DefaultLogger, fatal}, FormatMajorVersion: pebble.FormatValueSeparation,
		EventListener: &pebble.EventListener{BackgroundError: fatal}, // or it would try again for ever
	}
	if s.db, err = pebble.Open(dir, options); err != nil {
		err = errors.Join(err, lock.Close())
	} else if err = s.load(); err != nil {
		err = errors.Join(err, s.close())
	}
	if isFull(err) {
		return nil, unwritable(err)
	} else if err != nil {
		return nil, fmt.Errorf("the record in %s cannot be read: delete it, and each file that differs from its shard becomes a conflict (%w)", dir, err)
	}
	return s, nil
}

func (s *state) load() (failure error) {
	stored, found, err := pebbledb.Get(s.db, key(bookmarkKey, ""))
	if err != nil || !found {
		return err
	}
	if json.Unmarshal(stored, &s.bookmark) != nil || s.Format < 1 || s.Format > stateFormat {
		return errors.New("it is of another release")
	}
	err = pebbledb.Scan(s.db, key(entryKey, ""), key(entryKey+1, ""), func(key, value []byte) bool {
		var e entry
		failure = wire.Unmarshal(value, &e)
		s.entries[string(key[1:])] = e
		return failure == nil
	})
	err = errors.Join(err, pebbledb.Scan(s.db, key(ignoredKey, ""), key(ignoredKey+1, ""), func(key, value []byte) bool {
		s.withheld[string(key[1:])] = withholding(value[0])
		return true
	}))
	if s.Format == 1 {
		s.upgrade()
	}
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
		clear(s.withheld)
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

// withhold records why some files are not sent.
func (s *state) withhold(files map[string]withholding) error {
	u := s.update()
	defer u.batch.Close()
	for name, why := range files {
		switch why {
		case s.withheld[name]:
		case notWithheld:
			delete(s.withheld, name)
			_ = u.batch.Delete(key(ignoredKey, name), nil)
		default:
			s.withheld[name] = why
			_ = u.batch.Set(key(ignoredKey, name), []byte{byte(why)}, nil)
		}
	}
	return u.commit()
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
	u.endMove(name, e)
	e.base, e.stamp = base.sum, 0
	_ = u.batch.Set(key(baseKey, name), base.bytes, nil)
	u.remember(name, e, base.sum)
}

// remember makes some content one of a file's past.
func (u *update) remember(name string, e *entry, content sum) {
	if content != absent {
		_ = u.batch.Set(keyOfPast(name, content), binary.AppendUvarint(nil, e.pulls), nil)
	}
}

func (u *update) intend(name string, e *entry, moving text, inward bool) {
	if e.moving, e.inward = cmp.Or(moving.sum, removal), inward; e.base != absent {
		_ = u.batch.Set(key(movingKey, name), moving.bytes, nil)
	}
}

func (u *update) endMove(name string, e *entry) {
	if e.moving != absent {
		_ = u.batch.Delete(key(movingKey, name), nil)
	}
	e.moving, e.inward = absent, false
}

func (u *update) showInConflict(name string, shard text) {
	var stored []byte
	if shard.sum != absent {
		stored = append([]byte{1}, shard.bytes...)
	}
	_ = u.batch.Set(key(conflictKey, name), stored, nil)
}

func (u *update) endConflict(name string, e *entry) {
	e.conflict, e.looked = noCause, ""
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
