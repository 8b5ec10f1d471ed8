package gateway

import (
	"context"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/record"
)

// A search of the record of commits visits every partition, and a busy cluster's log grows all the time. It
// would cost too much for each waiting query to search whenever the log has grown. So while a node has such
// queries, one goroutine, the lookout, follows the whole record and wakes those that a commit concerns.

// Between two searches a lookout waits lookGapPerNode for each node that it has to ask, and maxLookGap at most.
const lookGapPerNode, maxLookGap = 5 * time.Millisecond, 50 * time.Millisecond

// lookouts has the node's present lookout, if any. Its mutex guards all lookouts and sleepers.
type lookouts struct {
	mu      sync.Mutex
	present *lookout
}

type lookout struct {
	through readgate.Position
	// sleepers are keyed by the folder of their prefix: "a/b/" for the prefix "a/b/c".
	sleepers map[string]map[*sleeper]struct{}
	stop     context.CancelFunc
}

// A sleeper is a query that waits for something after its search's start.
type sleeper struct {
	record.Search
	lookout *lookout
	// from is where the lookout was when the sleeper came. The sleeper must search up to there itself.
	from readgate.Position
	// quiet and through are set when woken is closed. The record has nothing for the sleeper in (from,
	// quiet], and may have something in (quiet, through].
	woken          chan struct{}
	quiet, through readgate.Position
}

func folderOf(name string) string { return name[:strings.LastIndexByte(name, '/')+1] }

func folderOfSearch(search *record.Search) string {
	if search.Keys {
		return ""
	}
	return folderOf(search.Prefix)
}

// newSleeper has the lookout watch for a search. The caller ends with wake.
func (g *Gateway) newSleeper(search *record.Search) *sleeper {
	g.lookouts.mu.Lock()
	defer g.lookouts.mu.Unlock()
	l := g.lookouts.present
	if l == nil {
		ctx, stop := context.WithCancel(context.Background())
		l = &lookout{search.After, map[string]map[*sleeper]struct{}{}, stop}
		g.lookouts.present = l
		go g.lookOut(ctx, l, search.After)
	}
	s, folder := &sleeper{Search: *search, lookout: l, from: l.through, woken: make(chan struct{})}, folderOfSearch(search)
	if l.sleepers[folder] == nil {
		l.sleepers[folder] = map[*sleeper]struct{}{}
	}
	l.sleepers[folder][s] = struct{}{}
	return s
}

func (s *sleeper) sleep(ctx context.Context, until time.Time) {
	select {
	case <-s.woken:
	case <-time.After(time.Until(until)):
	case <-ctx.Done():
	}
}

// wake wakes a sleeper, unless the lookout has.
func (ls *lookouts) wake(s *sleeper) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.release(s, s.lookout.through, s.lookout.through)
}

func (ls *lookouts) release(s *sleeper, quiet, through readgate.Position) {
	l, folder := s.lookout, folderOfSearch(&s.Search)
	if _, sleeps := l.sleepers[folder][s]; !sleeps {
		return
	}
	s.quiet, s.through = quiet, through
	close(s.woken)
	if delete(l.sleepers[folder], s); len(l.sleepers[folder]) == 0 {
		delete(l.sleepers, folder)
	}
	if len(l.sleepers) == 0 {
		ls.present = nil
		l.stop()
	}
}

// lookOut follows the record until no sleeper is left.
func (g *Gateway) lookOut(ctx context.Context, l *lookout, after readgate.Position) {
	search := &record.Search{After: after, Filter: record.Filter{System: true}, Keys: true, Gapless: true, Bounds: searchBounds(0)}
	for {
		if search.Through = g.Partitions.AwaitPosition(ctx, search.After+1); ctx.Err() != nil {
			return
		}
		page, err := g.searchStep(ctx, allPartitions, search)
		if err != nil {
			g.lookouts.giveUp(l, search.Through)
			return
		}
		if g.lookouts.tell(l, page); !page.More {
			m := g.Directory.Map()
			wait.For(ctx, min(maxLookGap, lookGapPerNode*time.Duration(len(m.Nodes))/time.Duration(m.Settings.Replicas)))
		}
	}
}

// giveUp has all sleepers find out for themselves why the record cannot be followed.
func (ls *lookouts) giveUp(l *lookout, through readgate.Position) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, sleepers := range l.sleepers {
		for s := range sleepers {
			ls.release(s, l.through, through)
		}
	}
}

// tell wakes the sleepers that a page may have something for.
func (ls *lookouts) tell(l *lookout, page *record.Page) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	wakeIn := func(folder string, concerns func(*sleeper) bool) {
		for s := range l.sleepers[folder] {
			if concerns(s) {
				ls.release(s, l.through, page.Through)
			}
		}
	}
	for _, c := range page.Commits {
		for _, w := range c.Writes {
			for name := w.Shard; ; name = strings.TrimSuffix(name, "/") {
				name = folderOf(name)
				wakeIn(name, func(s *sleeper) bool { return c.Position > s.After && s.Takes(c.Session, w.Shard) })
				//sim:plant sleeper-misses-subfolders true
				if name == "" {
					break
				}
			}
		}
	}
	if len(page.Keys)+len(page.Retirements) > 0 {
		wakeIn("", func(s *sleeper) bool { return s.Keys && page.Through > s.After })
	}
	l.through = page.Through
}
