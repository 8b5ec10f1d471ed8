package sessioncache

import (
	"sync"
	"sync/atomic"

	"readgate"
)

const (
	stripes = 64
	// keptWhenDone is how many entries stay in each stripe after their first task, for the case that their sessions go on.
	keptWhenDone = 8
)

// A table finds entries, and keeps them within a budget. An entry joins the young whenever it is used. Once those have taken half the
// budget the old are dropped, and the young become the old. An entry that is dropped may still be used, and is then only lost.
type table struct {
	budgetBytes int64
	generation  atomic.Uint32
	youngBytes  atomic.Int64
	aging       sync.Mutex
	stripes     [stripes]stripe
}

// A stripe has the entries whose IDs end alike. Its mutex is never held while an entry's is taken.
type stripe struct {
	mu         sync.Mutex
	young, old map[readgate.ID]*entry
	done       [keptWhenDone]doneEntry // a ring
	nextDone   int
}

// A doneEntry had ended its first task at a position.
type doneEntry struct {
	*entry
	ended readgate.Position
}

// counted is what an entry has added to the young of some generation.
type counted struct {
	generation uint32
	bytes      int
}

func (t *table) init(budgetBytes int64) {
	t.budgetBytes = budgetBytes
	for i := range t.stripes {
		t.stripes[i].young = map[readgate.ID]*entry{}
	}
}

func (t *table) stripeOf(id readgate.ID) *stripe { return &t.stripes[id[len(id)-1]%stripes] }

// lock returns a session's entry, or nil if it has none and none is to be made. Call unlock next.
func (t *table) lock(id readgate.ID, create bool) *entry {
	s := t.stripeOf(id)
	s.mu.Lock()
	e := s.young[id]
	if e == nil {
		if e = s.old[id]; e != nil {
			delete(s.old, id)
		} else if create {
			e = &entry{id: id}
		}
		if e != nil {
			s.young[id] = e
		}
	}
	if s.mu.Unlock(); e != nil {
		e.mu.Lock()
	}
	return e
}

// unlock counts what the entry takes now.
func (t *table) unlock(e *entry) {
	grown := t.recount(e, e.bytes())
	if e.mu.Unlock(); grown != 0 && t.youngBytes.Add(grown) > t.budgetBytes/2 {
		t.age()
	}
}

func (t *table) recount(e *entry, bytes int) (grown int64) {
	now := counted{t.generation.Load(), bytes}
	if grown = int64(bytes); e.counted.generation == now.generation {
		grown -= int64(e.counted.bytes)
	}
	e.counted = now
	return grown
}

func (t *table) age() {
	t.aging.Lock()
	defer t.aging.Unlock()
	if t.youngBytes.Load() <= t.budgetBytes/2 {
		return
	}
	//sim:probe kept views evicted
	t.generation.Add(1)
	t.youngBytes.Store(0)
	for i := range t.stripes {
		s := &t.stripes[i]
		s.mu.Lock()
		clear(s.old)
		if s.old, s.young = s.young, s.old; s.young == nil {
			s.young = map[readgate.ID]*entry{}
		}
		s.mu.Unlock()
	}
}

// has reports whether an entry is still in the table.
func (t *table) has(e *entry) bool {
	s := t.stripeOf(e.id)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.young[e.id] == e || s.old[e.id] == e
}

// dropSoon has an entry dropped unless its session soon goes on. With a name for each
// task, the sessions that have ended would otherwise crowd out those whose agents are thinking.
func (t *table) dropSoon(e *entry, at readgate.Position) {
	s := t.stripeOf(e.id)
	s.mu.Lock()
	oldest := s.done[s.nextDone]
	s.done[s.nextDone], s.nextDone = doneEntry{e, at}, (s.nextDone+1)%len(s.done)
	s.mu.Unlock()
	if oldest.entry == nil {
		return
	}
	oldest.mu.Lock()
	defer oldest.mu.Unlock()
	if oldest.last != oldest.ended {
		return
	}
	//sim:probe finished session dropped from the cache
	oldest.giveBack()
	oldest.hasPast = false // for whoever has just found it
	t.youngBytes.Add(t.recount(oldest.entry, 0))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.young[oldest.id] == oldest.entry {
		delete(s.young, oldest.id)
	} else if s.old[oldest.id] == oldest.entry {
		delete(s.old, oldest.id)
	}
}
