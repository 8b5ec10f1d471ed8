package gateway

// A search is current while each shard adds to its answer what it did then, or differs only by the session's own writes.
// That depends on nothing but the shard's own versions. So only the shards that have been written since are looked at, and a
// search that has been found current through some position need never be checked for the time before that again.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/base/recent"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// A searchAnswer is what a session keeps of one page.
type searchAnswer struct {
	shown []shownShard
	// through is the last name of a full page, which says nothing of later ones.
	through string
}

type shownShard struct {
	id     readgate.ID
	digest grep.Digest
}

// answerRefused is that of a search that was too large. It has shown nothing, and so is never stale.
const answerRefused readgate.Digest = "refused"

// fields is the answer's disk format. It begins with a byte that neither answerRefused nor session.Mixed does.
func (a *searchAnswer) fields(c *wire.Codec, of *grep.Search) {
	if !c.Added(1, true) {
		c.Fail()
	}
	c.String(&a.through)
	withoutLines := (&grep.Finding{Matches: true}).Digest()
	for i := range wire.Len(c, &a.shown) {
		if c.Array(a.shown[i].id[:]); of.ShowsLines() {
			c.Array(a.shown[i].digest[:])
		} else {
			a.shown[i].digest = withoutLines
		}
	}
}

func (a *searchAnswer) encode(of *grep.Search) readgate.Digest {
	c := wire.Writer(nil)
	a.fields(&c, of)
	return readgate.Digest(c.Buffer())
}

// digestOf returns the SHA-256 of a read's answer, if it has one. A session keeps far more than that of a search.
func digestOf(r *session.Counted) readgate.Digest {
	if !r.IsSearch() {
		return r.Answer
	}
	sum := sha256.Sum256([]byte(r.Answer))
	return readgate.Digest(sum[:])
}

func (a *searchAnswer) reaches(name string) bool { return a.through == "" || name <= a.through }

// A searchRead is a counted search, and what is known of it.
type searchRead struct {
	*session.Counted
	search *grep.Search
	answer searchAnswer
	// own is the session whose writes are excused, or empty.
	own string
	key checkedKey
	// through is a position up to which it is known to be current. stale is a write that has changed its answer, or nil.
	through readgate.Position
	stale   *replica.Head
}

// checkedSearches remembers through which position each of many searches has been found current. The zero value is ready.
type checkedSearches struct {
	mu      sync.Mutex
	through recent.Map[checkedKey, readgate.Position]
}

// A checkedKey has all that a verdict depends on: the question, whose writes are excused, and the position of the answer.
type checkedKey struct {
	asked   readgate.ID
	version readgate.Position
}

// raise notes that a search is current through a position, and returns the latest of which that is known.
func (cs *checkedSearches) raise(key checkedKey, through readgate.Position) readgate.Position {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	known, _ := cs.through.Get(key)
	if through > max(known, key.version) {
		cs.through.Put(key, through)
	}
	return max(known, through)
}

// searchesAmong returns the searches that need checking. asker says on whose behalf, and the reads are as of a position.
func (g *Gateway) searchesAmong(reads []session.Counted, at readgate.Position, asker func(readgate.Read) replica.Asker) (searches []*searchRead) {
	for i := range reads {
		if !reads[i].IsSearch() || reads[i].Answer == answerRefused {
			continue
		}
		r := &searchRead{Counted: &reads[i], own: asker(reads[i].Read).Session}
		r.key = checkedKey{readgate.KeyID(readgate.KeyID(r.ID(), r.own), string(r.Question)), r.Version}
		r.through = g.checkedSearches.raise(r.key, r.Version)
		var err error
		if r.search, err = grep.Of(r.Subject); err == nil {
			c := wire.Reader([]byte(r.Answer))
			r.answer.fields(&c, r.search)
			err = c.Finish()
		}
		if err != nil { // it stands for several answers
			r.giveUp(at)
		}
		searches = append(searches, r)
	}
	return searches
}

// giveUp makes a search stale that cannot be checked as of a position.
func (r *searchRead) giveUp(at readgate.Position) {
	r.stale = &replica.Head{Version: max(at, r.Version+1)}
}

// checkSearches brings what is known of some searches up to a position. written, unless it is empty, has every
// shard that has been written by then and that any of them has yet to be checked against.
func (g *Gateway) checkSearches(ctx context.Context, searches []*searchRead, at readgate.Position, written []string, pay func(context.Context, int) error) error {
	for _, r := range searches {
		if r.stale != nil || r.through >= at {
			continue
		}
		w := searchWork{g: g, search: r.search, pay: pay}
		err := r.check(ctx, &w, at, written)
		w.end()
		if refusal, ok := errors.AsType[*readgate.Refusal](err); ok && refusal.Code == readgate.TooLarge || errors.Is(err, replica.ErrGone) {
			r.giveUp(at)
		} else if err != nil {
			return err
		} else if r.stale == nil {
			r.through = g.checkedSearches.raise(r.key, at)
		}
	}
	return nil
}

func (r *searchRead) check(ctx context.Context, w *searchWork, at readgate.Position, written []string) error {
	shown := make(map[readgate.ID]grep.Digest, len(r.answer.shown))
	for _, s := range r.answer.shown {
		shown[s.id] = s.digest
	}
	shards, err := r.candidates(ctx, w, at, written)
	if err != nil {
		return err
	}
	for shards := range slices.Chunk(shards, namesAtOnce) {
		found, err := w.scan(ctx, replica.Scan{Shards: shards, For: replica.ForDigests, At: at, Latest: true, Since: r.through})
		for i := 0; i < len(found) && err == nil && r.stale == nil; i++ {
			id := shards[found[i].Index]
			//sim:plant only-hits-checked insert if shown[id] == (grep.Digest{}) { continue }
			if found[i].Digest != shown[id] {
				r.stale, err = r.changedByOthers(ctx, w, id, shown[id], &found[i])
			}
		}
		if err != nil || r.stale != nil {
			return err
		}
	}
	return nil
}

// candidates returns every shard that may have changed the answer since it was last checked.
func (r *searchRead) candidates(ctx context.Context, w *searchWork, at readgate.Position, written []string) (shards []readgate.ID, _ error) {
	for _, name := range written {
		if r.search.Selects(name) && r.answer.reaches(name) {
			shards = append(shards, readgate.ShardID(name))
		}
	}
	if len(written) > 0 {
		return shards, nil
	}
	//sim:probe search checked against its whole folder
	all, err := w.list(ctx, at, func(_ int, next string) bool { return !r.answer.reaches(next) }, nil)
	//sim:plant deleted-match-overlooked skip
	for _, s := range r.answer.shown { // one that has been deleted is not listed
		all.ids = append(all.ids, s.id)
	}
	return all.ids, err
}

// maxExcusedVersions bounds how far back a shard's history is searched for the session's own writes.
const maxExcusedVersions = 1024

// changedByOthers is for a shard that no longer gives what it did. It returns nil if the session's own writes have made
// all the difference: that is, if what others wrote before, between and after those left the shard's finding as it was.
func (r *searchRead) changedByOthers(ctx context.Context, w *searchWork, shard readgate.ID, then grep.Digest, now *replica.ShardFinding) (*replica.Head, error) {
	partitions := w.g.Partitions
	head, err := partitions.HeadOf(ctx, shard, replica.Asker{Session: r.own, Arrival: r.Version}, now.Version)
	//sim:plant own-write-hides-match insert if err == nil && head.Own { return nil, nil }
	//sim:plant own-match-rejects insert return head, err
	if err != nil || head.Own && head.Before <= r.Version {
		return nil, err
	}
	changes, err := partitions.History(ctx, shard, now.Version, maxExcusedVersions)
	changes = slices.DeleteFunc(changes, func(c readgate.Change) bool { return c.Version <= r.Version || c.Version > now.Version })
	digestAt := func(at readgate.Position) (digest grep.Digest) {
		var found []replica.ShardFinding
		if err == nil {
			found, err = w.scan(ctx, replica.Scan{Shards: []readgate.ID{shard}, For: replica.ForDigests, At: at})
		}
		if err == nil {
			digest = found[0].Digest
		}
		return digest
	}
	// The history goes back in time, and may end early. Whatever it lacks counts as others' writes.
	// after is the finding that the writes which are still to be looked at must have led to.
	after := now.Digest
	var other *replica.Head // the latest write of the others' that were last come to
	for i := 0; i < len(changes) && err == nil; i++ {
		own, followsOwn := changes[i].Session == r.own, i+1 < len(changes) && changes[i+1].Session == r.own
		if precedesOther := i > 0 && changes[i-1].Session != r.own; !own && !precedesOther {
			other = &replica.Head{Version: changes[i].Version, By: changes[i].Session}
		} else if own && precedesOther && digestAt(changes[i].Version) != after && err == nil {
			return other, nil
		}
		if own && !followsOwn {
			//sim:probe search checked behind its session's own write
			after = digestAt(changes[i].Version - 1)
		}
	}
	if err != nil || after == then {
		return nil, err
	}
	return cmp.Or(other, head), nil
}

// appendStaleSearches adds each stale search to some stale reads, once, and keeps them in order.
func appendStaleSearches(stale []readgate.Stale, searches []*searchRead) []readgate.Stale {
	for _, r := range searches {
		i, named := slices.BinarySearchFunc(stale, r.Subject, func(s readgate.Stale, search readgate.Subject) int { return s.Compare(search) })
		if r.stale != nil && !named {
			stale = slices.Insert(stale, i, readgate.Stale{Read: r.Read, Current: r.stale.Version, By: r.stale.By})
		}
	}
	return stale
}
