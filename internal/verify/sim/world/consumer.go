package world

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/node"
	"readgate/internal/verify/history"
)

// A consumer follows the record of commits through any nodes, for the whole run.
type consumer struct {
	*world
	query record.Query
	// crowds is set if it keeps to the first host, where others wait too.
	crowds bool

	pages   []consumedPage
	commits map[readgate.Position]*record.Commit
	keys    map[readgate.ID]int
	// latest has each shard's last write since the last gap. The first is known only if there has been none.
	latest map[string]consumedWrite
	gaps   int
}

type consumedPage struct {
	after, through readgate.Position
	more           bool
	askedNanos     int64
}

type consumedWrite struct {
	at      readgate.Position
	exists  bool
	session string
}

func (w *world) newConsumer(q record.Query) *consumer {
	c := &consumer{world: w, query: q, commits: map[readgate.Position]*record.Commit{}, keys: map[readgate.ID]int{}, latest: map[string]consumedWrite{}}
	w.consumers = append(w.consumers, c)
	return c
}

// auditRecord has a new consumer read all that is left of the record.
func (w *world) auditRecord() {
	c := w.newConsumer(record.Query{ReadSets: true, Keys: true})
	w.await("the whole record", func() bool {
		c.step()
		return len(c.pages) > 0 && !c.pages[len(c.pages)-1].more
	})
}

func (w *world) startConsumers() {
	queries := []record.Query{{ReadSets: true, Keys: true}, {Filter: record.Filter{Prefix: pick("", shardName(0), partsPrefix)}, Limit: pick(1, 3, 100)}}
	for i := range pick(0, 3) {
		queries = append(queries, record.Query{Filter: record.Filter{Prefix: shardName(i)}})
	}
	for i, q := range queries {
		c := w.newConsumer(q)
		c.crowds = i >= 2
		go func() {
			for rest := pick(300*time.Millisecond, 3*time.Second, 20*time.Second); ; {
				if c.crowds {
					rest = 20 * time.Millisecond
				}
				if w.idle || !c.step() {
					time.Sleep(spread(time.Millisecond, rest))
				}
			}
		}()
	}
}

// step asks for a page, and reports whether there is more.
func (c *consumer) step() (more bool) {
	q, h, asked := c.query, pick(c.hosts...), c.clock.Nanos()
	if q.Wait = pick(0, time.Second); c.crowds {
		h, q.Wait = c.hosts[0], spread(50*time.Millisecond, time.Second)
	}
	var page *record.Page
	var reach record.Reach
	var err, reachErr error
	if !h.call(serverDeadline, func(ctx context.Context, n *node.Node) {
		if page, err = n.Gateway().Commits(ctx, q); err != nil {
			reach, reachErr = n.Gateway().RecordReach(ctx)
		}
	}) {
		return false
	}
	if refusal, ok := errors.AsType[*readgate.Refusal](err); ok && refusal.Code == readgate.ChangesGone && reachErr == nil {
		c.skipGap(h, reach)
	}
	if err != nil {
		return false
	}
	c.take(page)
	c.pages, c.query.After = append(c.pages, consumedPage{q.After, page.Through, page.More, asked}), page.Through
	return page.More
}

// keepsRecord reports whether the record of commits must reach back to the start of the run.
// An eighth of its budget is kept however old it is, and no run fills that much of the large one.
func (w *world) keepsRecord() bool {
	return w.config.RecordBytes == 1<<30 && !w.vouched && !w.gaveUp && !*showsFloor
}

func (c *consumer) skipGap(h *host, reach record.Reach) {
	c.reach("consumer told of a gap")
	if c.keepsRecord() {
		c.failf("%v says that the record goes back only to %d, and not to %d", h, reach.Since, c.query.After)
	}
	if reach.Since > c.query.After {
		c.query.After, c.gaps = reach.Since, c.gaps+1
		clear(c.latest)
	}
}

// take checks a page against those before it.
func (c *consumer) take(page *record.Page) {
	last := c.query.After
	for i := range page.Commits {
		commit := &page.Commits[i]
		if commit.Position <= last || commit.Position > page.Through {
			c.failf("a page after %d and through %d has a commit out of order: %+v", c.query.After, page.Through, *commit)
		}
		last, c.commits[commit.Position] = commit.Position, commit
		c.checkReadsWereCurrent(commit)
		for _, w := range commit.Writes {
			if before, known := c.latest[w.Shard]; (known || c.gaps == 0) && (w.Before != before.at || w.Existed != before.exists) {
				c.failf("the record has %+v at %d, but that shard's write before was %+v", w, commit.Position, before)
			}
			c.latest[w.Shard] = consumedWrite{commit.Position, !w.Deleted, commit.Session}
		}
	}
	if page.Through < last {
		c.failf("a page after %d ends at %d", last, page.Through)
	}
	for _, key := range page.Keys {
		c.keys[key.ID]++
	}
}

func (c *consumer) checkReadsWereCurrent(commit *record.Commit) {
	if commit.ReadSet == nil {
		return
	}
	for _, r := range commit.ReadSet.Reads {
		if now, known := c.latest[r.Name]; known && r.Whole() && !strings.HasPrefix(r.Name, declaredPrefix) && now.session != commit.Session && now.at != r.Version {
			c.failf("the record says that commit %d rested on %+v, whose version was %d", commit.Position, r, now.at)
		}
	}
}

// checkConsumers holds what they were given against the history.
func (w *world) checkConsumers(exchanges []*exchange) {
	bySession := map[string][]*exchange{}
	for _, x := range exchanges {
		bySession[x.Session] = append(bySession[x.Session], x)
	}
	for _, c := range w.consumers {
		for _, x := range exchanges {
			c.checkKey(x)
			if x.Kind == history.Commit && x.Status == http.StatusOK {
				c.checkAccepted(x, bySession[x.Session])
			}
		}
		for _, p := range c.pages {
			const floors = 1 << 40 // no run has so many positions of its own
			if p.through-p.after > floors {
				w.failf("a page of the record went from %d to %d, across a loss", p.after, p.through)
			}
		}
		w.reached["commits consumed"] += len(c.commits)
	}
}

func (c *consumer) checkAccepted(x *exchange, ofSession []*exchange) {
	covered := false
	for _, p := range c.pages {
		if covered = covered || p.after < x.Position && x.Position <= p.through; !p.more && x.EndNanos < p.askedNanos && p.through < x.Position {
			c.failf("the record seemed to end at %d, after the answer to %v", p.through, *x.Op)
		}
	}
	if !covered || x.Take != nil && c.query.Prefix != "" {
		return
	}
	var want, got []record.Write
	for _, w := range x.Writes {
		if strings.HasPrefix(w.Shard, c.query.Prefix) {
			want = append(want, record.Write{Shard: w.Shard, Deleted: w.Delete})
		}
	}
	commit := c.commits[x.Position]
	if commit == nil {
		if want != nil || x.Take != nil {
			c.failf("the record lacks %v", *x.Op)
		}
		return
	}
	for _, w := range commit.Writes {
		got = append(got, record.Write{Shard: w.Shard, Deleted: w.Deleted})
	}
	if commit.Session != x.Session || x.Take == nil && !slices.Equal(got, want) {
		c.failf("the record has %+v for %v", *commit, *x.Op)
	}
	if commit.ReadSet != nil {
		c.checkReadSet(x, commit.ReadSet, ofSession)
		c.checkStudied(commit)
	}
}

// checkReadSet looks for the reads before a commit, if that is the first thing in its session that could end any.
func (c *consumer) checkReadSet(x *exchange, set *record.ReadSet, ofSession []*exchange) {
	if slices.ContainsFunc(ofSession, func(other *exchange) bool {
		return other != x && other.Kind >= history.Commit && other.StartNanos <= x.EndNanos
	}) {
		return
	}
	for _, read := range ofSession {
		stopsShort := read.Part.Kind == history.Followed && read.More // such a page is a read only of its shards
		if read.Kind > history.List || stopsShort || !read.taken || !shows(read.Op) || read.EndNanos >= x.StartNanos {
			continue
		}
		if !slices.ContainsFunc(set.Reads, func(r record.Read) bool { return r.Name == read.Shard && r.Listing == (read.Kind == history.List) }) {
			c.failf("the read set of %v is %+v, and lacks %v", *x.Op, *set, *read.Op)
		}
	}
}

// checkKey looks for the key of a request that had its outcome before the consumer last caught up.
func (c *consumer) checkKey(x *exchange) {
	decided := x.Status == http.StatusOK || x.Status == http.StatusNoContent || x.Status == http.StatusConflict
	if !c.query.Keys || c.gaps > 0 || x.Kind < history.Commit || x.Key == "" || !decided || x.mcp ||
		!slices.ContainsFunc(c.pages, func(p consumedPage) bool { return !p.more && p.askedNanos > x.EndNanos }) {
		return
	}
	if c.keys[readgate.KeyID(readgate.SessionID(x.Session), x.Key)] == 0 {
		c.failf("the record lacks the key of %v", *x.Op)
	}
}
