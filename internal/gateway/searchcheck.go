package gateway

// A search is current while each shard adds to its answer what it did then, or differs only by the session's own writes.
// That depends on nothing but the shard's own versions. So only the shards that have been written since are looked at, and a
// search that has been found current through some position need never be checked for the time before that again.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/base/parallel"
	"readgate/internal/base/recent"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// A searchRead is a counted search, and what is known of it.
type searchRead struct {
	judge.Search
	search *grep.Search
	answer searchAnswer
	// own is the session whose writes are excused, or empty.
	own string
	key checkedKey
	// through is a position up to which it is known to be current.
	through readgate.Position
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
		r := &searchRead{Search: judge.Search{Counted: &reads[i]}, own: asker(reads[i].Read).Session}
		r.key = checkedKey{readgate.KeyID(readgate.KeyID(r.ID(), r.own), string(r.Question)), r.Version}
		r.through = g.checkedSearches.raise(r.key, r.Version)
		var err error
		if r.Question == readgate.Feed {
			r.search = &grep.Search{Folder: r.Name}
		} else if r.search, err = grep.Of(r.Subject); err == nil {
			c := wire.Reader([]byte(r.Answer))
			r.answer.fields(&c, r.search)
			if err = c.Finish(); !r.answer.version8 {
				r.search = r.search.AsVersion7()
			}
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
	r.Stale = &judge.Head{Version: max(at, r.Version+1)}
}

// check brings what is known of some searches up to a position. written, unless it is empty, has every
// shard that has been written by then and that any of them has yet to be checked against.
func (w *searchWork) check(ctx context.Context, searches []*searchRead, at readgate.Position, written []string) error {
	searches = slices.DeleteFunc(slices.Clone(searches), func(r *searchRead) bool { return r.Stale != nil || r.through >= at })
	var feeds []*searchRead
	byFolder := map[string][]*searchRead{}
	for _, r := range searches {
		if r.Question == readgate.Feed {
			feeds = append(feeds, r)
			continue
		}
		folder := r.search.Folder
		if len(written) > 0 {
			folder = "" // none is listed, so all go together
		}
		byFolder[folder] = append(byFolder[folder], r)
	}
	// What is beyond a limit, or no longer kept, cannot be checked.
	giveUpOn := func(err error, searches ...*searchRead) error {
		if !isTooLarge(err) && !errors.Is(err, replica.ErrGone) {
			return err
		}
		for _, r := range searches {
			r.giveUp(at)
		}
		return nil
	}
	for _, ofFolder := range byFolder {
		names, err := written, error(nil)
		if len(written) == 0 {
			names, err = w.listWritten(ctx, ofFolder, at)
		}
		if err == nil {
			err = parallel.EachOn(maxParallelChecks, ofFolder, func(r *searchRead) error { return giveUpOn(r.check(ctx, w, at, names, len(written) == 0), r) })
		}
		if err := giveUpOn(err, ofFolder...); err != nil {
			return err
		}
	}
	return parallel.EachOn(maxParallelChecks, feeds, func(r *searchRead) error { return r.checkFeed(ctx, w.g, at, written) })
}

const maxParallelChecks = 16

// listWritten returns the shards of one folder that exist at a position, and may have been written since some search of it was last checked.
func (w *searchWork) listWritten(ctx context.Context, searches []*searchRead, at readgate.Position) (written []string, _ error) {
	//sim:probe search checked against its whole folder
	defer w.end()
	after, since := searches[0].search.After, searches[0].through
	for _, r := range searches {
		after, since = min(after, r.search.After), min(since, r.through)
	}
	err := w.list(ctx, searches[0].search.Folder, after, at, func(names []string) (bool, error) {
		ids := make([]readgate.ID, len(names))
		for i, name := range names {
			ids[i] = readgate.ShardID(name)
		}
		for i, version := range w.g.Partitions.Versions(ctx, ids, at) {
			if version > since {
				written = append(written, names[i])
			}
		}
		return len(names) == 0 || !slices.ContainsFunc(searches, func(r *searchRead) bool { return r.answer.reaches(names[len(names)-1]) }), nil
	})
	return written, err
}

// check looks at the shards that have been written. If those were listed, they lack any that has been deleted.
func (r *searchRead) check(ctx context.Context, w *searchWork, at readgate.Position, written []string, listed bool) error {
	defer r.dropPatterns()
	written, err := w.pick(ctx, r.search, written, len(written))
	if err != nil {
		return err
	}
	var shards []readgate.ID
	for _, name := range written {
		if r.answer.reaches(name) {
			shards = append(shards, readgate.ShardID(name))
		}
	}
	shown := make(map[readgate.ID]grep.Digest, len(r.answer.shown))
	for _, s := range r.answer.shown {
		//sim:plant deleted-match-overlooked false
		if shown[s.id] = s.digest; listed {
			shards = append(shards, s.id)
		}
	}
	for shards := range slices.Chunk(shards, maxScannedAtOnce) {
		scanned, err := w.scan(ctx, replica.Scan{Search: r.search, Shards: shards, For: replica.ForDigests, At: at, Latest: true, Since: r.through})
		for i := 0; i < len(scanned.Found) && err == nil && r.Stale == nil; i++ {
			now, id := &scanned.Found[i], shards[scanned.Found[i].Index]
			//sim:plant only-hits-checked insert if shown[id] == (grep.Digest{}) { continue }
			if now.Digest != shown[id] {
				r.Stale, err = r.changedByOthers(ctx, w, id, shown[id], now)
			}
		}
		if err != nil || r.Stale != nil {
			return err
		}
	}
	r.through = w.g.checkedSearches.raise(r.key, at)
	return nil
}

// dropPatterns frees what the search has compiled, which may take megabytes.
func (r *searchRead) dropPatterns() {
	if r.search, _ = grep.Of(r.Subject); !r.answer.version8 { // it has succeeded before
		r.search = r.search.AsVersion7()
	}
}

// maxExcusedVersions bounds how far back a shard's history is searched for the session's own writes.
const maxExcusedVersions = 1024

// changedByOthers is for a shard that no longer gives what it did. It returns nil if the session's own writes have made
// all the difference: that is, if what others wrote before, between and after those left the shard's finding as it was.
func (r *searchRead) changedByOthers(ctx context.Context, w *searchWork, shard readgate.ID, then grep.Digest, now *replica.ShardFinding) (*judge.Head, error) {
	partitions := w.g.Partitions
	head, err := partitions.HeadOf(ctx, shard, replica.Asker{Session: r.own, Arrival: r.Version}, now.Version)
	//sim:plant own-write-hides-match insert if err == nil && head.Own { return nil, nil }
	//sim:plant own-match-rejects insert return (*judge.Head)(head), err
	if err != nil || head.Own && head.Before <= r.Version {
		return nil, err
	}
	changes, err := partitions.History(ctx, shard, now.Version, maxExcusedVersions)
	changes = slices.DeleteFunc(changes, func(c readgate.Change) bool { return c.Version <= r.Version || c.Version > now.Version })
	digestAt := func(at readgate.Position) (digest grep.Digest) {
		var scanned replica.Scanned
		if err == nil {
			scanned, err = w.scan(ctx, replica.Scan{Search: r.search, Shards: []readgate.ID{shard}, For: replica.ForDigests, At: at})
		}
		if err == nil {
			digest = scanned.Found[0].Digest
		}
		return digest
	}
	// The history goes back in time, and may end early. Whatever it lacks counts as others' writes.
	// after is the finding that the writes which are still to be looked at must have led to.
	after := now.Digest
	var other *judge.Head // the latest write of the others' that were last come to
	for i := 0; i < len(changes) && err == nil; i++ {
		own, followsOwn := changes[i].Session == r.own, i+1 < len(changes) && changes[i+1].Session == r.own
		if precedesOther := i > 0 && changes[i-1].Session != r.own; !own && !precedesOther {
			other = &judge.Head{Version: changes[i].Version, By: changes[i].Session}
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
	return cmp.Or(other, (*judge.Head)(head)), nil
}
