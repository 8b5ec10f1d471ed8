package arrival

import (
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/base/recent"
)

const (
	// keepCluesFor is how long a keyed or broken-off entry waits for its retry.
	keepCluesFor = time.Hour
	// maxIDChange is by how many bytes a post may differ from the broken-off one that it retries, for its
	// calls have new IDs. It is small because the first post that matches uses the entry up.
	maxIDChange = 4
)

// A Table holds the requests that have come to one node, may be commits, and have no outcome yet.
//
// A commit that gets 429, 503 or no answer is sent again with its key. Its plan is as old as its first
// copy, but its session may have fetched a newer version in between. Judged by its own arrival, the
// retry would pass on that fetch. So the invariant is that a commit is dated by the earliest entry that
// could be its copy. A commit with a key takes three steps for that, one for each group of states:
//
//  1. It waits for the earlier entries that are about to show their keys: see Stalled and HiddenCopy.
//  2. It gives its session to the entries that resemble it, and will show no more: see Claim.
//  3. It takes the earliest arrival that is on record for its session and key: see Date.
//
// A wrong guess costs a wait or one rejection. A commit that arrives whole and waits for nothing takes
// only the last step. See journal/first-copies.md.
//
// The table also has each [Doubt] that other nodes have told of, and what they have yet to be told. It is safe for concurrent use.
type Table struct {
	Flagger Flagger

	epoch time.Time
	// These let a request skip steps 1 and 2 without the lock.
	anyHidden, anyClue, anyLost, anyBusy atomic.Bool
	stalls                               stalls

	mu     sync.Mutex
	hidden map[uint64][]*Hidden // by sender
	// Clues have a bound of their own, so that requests with made-up tokens cannot push out named entries.
	clues recent.Map[Tag, Span]
	named recent.Map[readgate.ID, firstCopy] // by readgate.KeyID
	// keysOf is by session; see undecided.go.
	keysOf map[readgate.ID]map[readgate.ID]struct{}
	// These are by sender; see unread.go.
	busy map[uint64][]*Busy
	lost recent.Map[uint64, lostRequests]

	ofSessions, ofSenders hearsay
	sightings             [sightingKinds]sightings
	forgetting            forgetting
	news                  News
	newsCame              chan struct{}
	reader                atomic.Pointer[Reader]
}

// A firstCopy is the earliest of the named entries that have one key.
type firstCopy struct {
	span    Span
	digest  Digest
	pursued bool
	told    bool // other nodes have heard of it, and so are to hear of its end
	// These are set if keysOf has it.
	session, key readgate.ID
}

// A Digest tells a commit from another that reuses its key. It is zero if the body has not been read.
type Digest = [16]byte

// NewTable returns an empty table, whose times count from epoch.
func NewTable(epoch time.Time) *Table {
	t := &Table{
		epoch: epoch, hidden: map[uint64][]*Hidden{}, busy: map[uint64][]*Busy{},
		keysOf: map[readgate.ID]map[readgate.ID]struct{}{}, newsCame: make(chan struct{}, 1),
	}
	t.Flagger.table = t
	return t
}

// Since returns a time as the table and its spans count it.
func (t *Table) Since(at time.Time) time.Duration { return at.Sub(t.epoch) }

// Time undoes Since.
func (t *Table) Time(since time.Duration) time.Time { return t.epoch.Add(since) }

// Add enters a request under each of the keys that it has shown.
func (t *Table) Add(e Entry, keys ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		tag := e.tag(key)
		if tag.BySender {
			t.addClue(tag, e.Span)
		} else {
			t.addNamed(tag.ID, firstCopy{span: e.Span})
			t.noteUndecided(e.Session, tag.ID)
		}
		addNews(t, &t.news.Waiting, tag)
	}
}

// AddBrokenOff enters a post that has ended before it could show all its keys.
func (t *Table) AddBrokenOff(e Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addClue(e.lengthClue(e.Sender, e.Length), e.Span)
	t.addLost(&e)
}

// Withdraw undoes Add for a request that has turned out to be bad, since the corrected
// one is no copy of it. The entry of an earlier request with the same key stays.
func (t *Table) Withdraw(e Entry, keys ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		c, id := e.keyClue(e.Sender, key), readgate.KeyID(e.Session, key)
		if first, found := t.clues.Get(c); found && first.firstByte == e.Span.firstByte {
			t.deleteClue(c)
		}
		if first, found := t.named.Get(id); found && first.span.firstByte == e.Span.firstByte {
			t.deleteNamed(id)
		}
	}
}

// MayClaim reports whether Claim could find anything.
func (t *Table) MayClaim() bool { return t.anyClue.Load() }

// Claim is step 2, for a request whose session is known. Each keyed or broken-off entry of the
// sender that may be an earlier copy of it is moved to that session and the request's keys.
func (t *Table) Claim(e Entry, sender uint64, keys ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		assert.That(e.stateWith(key) == named, "only a request with a session can name an entry")
		t.name(e.keyClue(sender, key), &e, key)
	}
	if e.IsPost && len(keys) > 0 {
		for change := -maxIDChange; change <= maxIDChange; change++ {
			t.name(e.lengthClue(sender, e.Length+change), &e, keys...)
		}
	}
}

// name moves the entry that has a clue, if there is one, to the session and keys of its retry.
func (t *Table) name(c Tag, retry *Entry, keys ...string) {
	first, found := t.clues.Get(c)
	if !found {
		return
	}
	if t.deleteClue(c); !expired(first, retry.Span) {
		for _, key := range keys {
			id := readgate.KeyID(retry.Session, key)
			t.addNamed(id, firstCopy{span: first})
			t.noteUndecided(retry.Session, id)
		}
	}
}

func expired(clue, now Span) bool { return now.firstByte-clue.firstByte >= keepCluesFor }

func (t *Table) addClue(c Tag, span Span) {
	assert.That(c.BySender, "a clue stands for an entry that has no session")
	if first, found := t.clues.Get(c); found && !expired(first, span) {
		span = earlier(first, span)
	}
	t.putClue(c, span)
	t.anyClue.Store(true)
}

func (t *Table) deleteClue(c Tag) {
	t.clues.Delete(c)
	t.Flagger.list(c)
	t.anyClue.Store(t.clues.Len() > 0)
}

// Date enters a commit that is being judged. If an earlier copy is on record,
// it gives the commit's span the start of that one's, and reports true.
func (t *Table) Date(key readgate.ID, digest Digest, span *Span) (retry bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	first := t.addNamed(key, firstCopy{span: span.start(), digest: digest}).span
	if retry = first.firstByte < span.firstByte; retry {
		//sim:probe retry dated by its first copy
		span.Backdate(first)
	}
	return retry
}

// Refuse keeps the entry of a commit that has been told to try again. pursue says that the node would
// like to go on judging the commit. Refuse reports whether it should, which is so only once for each key.
func (t *Table) Refuse(session, key readgate.ID, digest Digest, span Span, pursue bool) (first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry := t.addNamed(key, firstCopy{span: span.start(), digest: digest})
	addNews(t, &t.news.Refused, Tag{ID: key})
	if first = pursue && !entry.pursued; first {
		entry.pursued = true
		t.putNamed(key, entry)
	}
	t.noteUndecided(session, key)
	return first
}

// Decide removes the entry of a commit that has had a final answer.
func (t *Table) Decide(key readgate.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.deleteNamed(key)
}

// addNamed keeps and returns the earliest copy of a commit. A different commit with the same key takes its place.
func (t *Table) addNamed(key readgate.ID, entry firstCopy) firstCopy {
	var unknown Digest
	first, found := t.named.Get(key)
	if entry.session, entry.key, entry.told = first.session, first.key, first.told; found && (first.digest == entry.digest || first.digest == unknown || entry.digest == unknown) {
		first.span = earlier(first.span, entry.span)
		entry = first
	}
	t.putNamed(key, entry)
	return entry
}

// earlier returns the span of the copy that came first. Of two for one copy, it returns the more exact.
func earlier(a, b Span) Span {
	if a.firstByte < b.firstByte || a.firstByte == b.firstByte && a.from > b.from {
		return a
	}
	return b
}
