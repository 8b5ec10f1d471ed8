// Package watchers tells those who wait for a session to go stale when it is worth another look.
//
// A watcher has looked at a session as of some position, and names the IDs on which what it saw depends.
// While there are any, one goroutine fetches the replicas' news, and wakes those whose IDs have had a later event.
// So a watcher costs nothing while it waits, and the node's cost follows the cluster's events and not their number.
//
// The invariant is that no wake-up is missed: each partition's unread position is at or before that of every
// event that a watcher has yet to be compared with. A needless wake-up costs only a look.
package watchers

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/replica"
)

// interval is how often the news is fetched, while the log moves.
const interval = 100 * time.Millisecond

// A Source is the part of a replica.Store that has the news.
type Source interface {
	News(ctx context.Context, since []replica.Bulletin, atLeast readgate.Position, heard func([]replica.Bulletin))
}

// A Table is one node's watchers. It is safe for concurrent use.
type Table struct {
	source    Source
	directory *cluster.Directory
	emptied   chan struct{} // spares the goroutine its last sleep

	mu         sync.Mutex
	watchers   list.List // of *Watcher
	byKey      map[key]*link
	partitions [cluster.MaxPartitions]partition
	round      uint64 // counts the fetches
	following  bool
}

// New returns a table with no watchers.
func New(source Source, directory *cluster.Directory) *Table {
	return &Table{source: source, directory: directory, emptied: make(chan struct{}, 1)}
}

type key struct {
	partition uint32
	topic     replica.Topic
}

// nothing is the unread position of a partition that has no news to be fetched.
const nothing readgate.Position = math.MaxUint64

type partition struct {
	links  int
	unread readgate.Position // the next fetch is for the events after it
	// Watchers that came before heardRound have been compared with every event through heard.
	heard      readgate.Position
	heardRound uint64
}

// A Watcher is one wait.
type Watcher struct {
	table *Table
	since readgate.Position
	round uint64 // the last that had begun when it came
	wake  func()
	links []link
	place *list.Element // nil once it has been woken or stopped
}

// A link is a watcher's place among those of one key.
type link struct {
	key
	watcher    *Watcher
	prev, next *link
}

// BytesPerID is the memory that a watcher takes for each of its IDs.
const BytesPerID = 64

// Watch calls wake once, soon after there has been an event after a position that may concern a session or one of some subjects.
// It may do so needlessly. wake is called with the table locked, so it must not wait or use the table.
func (t *Table) Watch(session readgate.ID, subjects []readgate.ID, since readgate.Position, wake func()) *Watcher {
	m := t.directory.Map()
	w := &Watcher{table: t, since: since, wake: wake, links: make([]link, 0, len(subjects)+2)}
	add := func(id readgate.ID, topic replica.Topic) {
		w.links = append(w.links, link{key: key{uint32(m.PartitionOf(id)), topic}, watcher: w})
	}
	//sim:plant unwatched-session skip
	add(session, replica.TopicOf(session))
	add(session, replica.Pruning)
	for _, id := range subjects {
		add(id, replica.TopicOf(id))
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.following {
		t.following, t.byKey = true, map[key]*link{}
		go t.follow()
	}
	w.round, w.place = t.round, t.watchers.PushBack(w)
	for i := range w.links {
		l := &w.links[i]
		if l.next = t.byKey[l.key]; l.next != nil {
			l.next.prev = l
		}
		t.byKey[l.key] = l
		p := &t.partitions[l.partition]
		if p.links++; p.links == 1 {
			p.unread = since
		}
		// What has been fetched since the watcher looked is fetched again.
		//sim:plant news-before-the-watch skip
		p.unread = min(p.unread, since)
	}
	return w
}

// Stop ends the wait, unless it has ended. Once it has returned, wake is not running and will not be called.
func (w *Watcher) Stop() {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	w.remove()
}

// Wake wakes the watcher at once, unless its wait has ended.
func (w *Watcher) Wake() {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	wakeAll([]*Watcher{w})
}

// remove reports whether the watcher was still there.
func (w *Watcher) remove() bool {
	if w.place == nil {
		return false
	}
	t := w.table
	t.watchers.Remove(w.place)
	if w.place = nil; t.watchers.Len() == 0 && len(t.emptied) == 0 {
		t.emptied <- struct{}{}
	}
	for i := range w.links {
		l := &w.links[i]
		switch {
		case l.prev != nil:
			l.prev.next = l.next
		case l.next != nil:
			t.byKey[l.key] = l.next
		default:
			delete(t.byKey, l.key)
		}
		if l.next != nil {
			l.next.prev = l.prev
		}
		t.partitions[l.partition].links--
	}
	return true
}

// follow fetches the news until no watcher is left.
func (t *Table) follow() {
	for {
		select {
		case <-time.After(interval):
		case <-t.emptied:
		}
		latest := t.directory.Stamp().Position
		wanted, ok := t.beginRound(latest)
		if !ok {
			return
		}
		if len(wanted) == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), timing.AskTimeout)
		t.source.News(ctx, wanted, latest, t.hear)
		cancel()
		t.endRound(wanted)
	}
}

// beginRound returns the partitions that may have had events, and from where. It reports false if there are no watchers.
func (t *Table) beginRound(latest readgate.Position) (wanted []replica.Bulletin, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.watchers.Len() == 0 {
		t.following, t.byKey = false, nil
		return nil, false
	}
	t.round++
	for number := range t.partitions {
		if p := &t.partitions[number]; p.links > 0 && p.unread < latest {
			wanted = append(wanted, replica.Bulletin{Partition: number, Since: p.unread})
			p.unread = nothing // so that it shows how far back newcomers need it
		}
	}
	return wanted, true
}

// endRound leaves the partitions that no replica has answered for to the next round.
func (t *Table) endRound(wanted []replica.Bulletin) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range wanted {
		//sim:plant unanswered-news-dropped false
		if p := &t.partitions[b.Partition]; p.heardRound != t.round {
			p.unread = min(p.unread, b.Since)
		}
	}
}

// hear wakes the watchers that some bulletins concern.
func (t *Table) hear(bulletins []replica.Bulletin) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var woken []*Watcher
	var gaps [cluster.MaxPartitions]readgate.Position
	anyGap := false
	for _, b := range bulletins {
		if b.Gap {
			gaps[b.Partition], anyGap = b.Since, true
		}
		for _, item := range b.Items {
			for l := t.byKey[key{uint32(b.Partition), item.Topic}]; l != nil; l = l.next {
				if l.watcher.since < item.Position {
					woken = append(woken, l.watcher)
				}
			}
			woken = wakeAll(woken)
		}
	}
	if anyGap {
		//sim:probe watchers missed some news
		wakeAll(t.behind(&gaps))
	}
	for _, b := range bulletins {
		p := &t.partitions[b.Partition]
		p.unread, p.heard, p.heardRound = min(p.unread, b.Through), b.Through, t.round
	}
}

// wakeAll wakes each of some watchers once, and returns their list emptied.
func wakeAll(watchers []*Watcher) []*Watcher {
	for _, w := range watchers {
		if w.remove() {
			w.wake()
		}
	}
	return watchers[:0]
}

// behind returns the watchers that have yet to be compared with events that are forgotten: in each partition, those up to a position.
// A newcomer whose look was slow may be the only one.
func (t *Table) behind(forgotten *[cluster.MaxPartitions]readgate.Position) (watchers []*Watcher) {
	for e := t.watchers.Front(); e != nil; e = e.Next() {
		w := e.Value.(*Watcher)
		for i := range w.links {
			number := w.links[i].partition
			compared := w.since
			if p := &t.partitions[number]; w.round < p.heardRound {
				compared = max(compared, p.heard)
			}
			if compared < forgotten[number] {
				watchers = append(watchers, w)
				break
			}
		}
	}
	return watchers
}
