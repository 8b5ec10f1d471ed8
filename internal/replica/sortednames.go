package replica

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
)

// sortedNames is a copy in memory of a partition's table of names. A listing asks all partitions,
// and each seek in the database takes ten times as long as a search here. The replica's mutex guards it.
type sortedNames struct {
	loaded  bool
	tooMany bool       // they did not fit, and are not tried again
	text    []byte     // of the names, also of those that have been deleted since the loading
	spans   []nameSpan // in the order of their names
}

type nameSpan struct{ from, to uint32 }

const (
	// namesShare is for about a million names, with the default memory. See headShare.
	namesShare    = 32
	nameSpanBytes = 8
	// A listing loads the names of one partition in loadOneIn, so that the first does not wait for them all.
	loadOneIn = 32
)

// namesBetween yields a replica's names from one up to another. The caller holds its mutex, and must copy what it keeps.
func namesBetween(r *replica, from, to string) iter.Seq[[]byte] {
	n := &r.sortedNames
	if !n.loaded && !n.tooMany && rand.N(loadOneIn) == 0 {
		n.load(r)
	}
	return func(yield func([]byte) bool) {
		if !n.loaded {
			r.scan(r.batch, r.key(names, []byte(from)...), r.key(names, []byte(to)...), func(key, _ []byte) bool { return yield(key[2:]) })
			return
		}
		//sim:probe names listed from memory
		first, _ := n.find(from)
		for _, s := range n.spans[first:] {
			if name := n.text[s.from:s.to]; string(name) >= to || !yield(name) {
				return
			}
		}
	}
}

func namesBudget(r *replica) int { return int(r.store.share(r.store.MemoryBytes / namesShare)) }

func (n *sortedNames) bytes() int { return len(n.text) + nameSpanBytes*len(n.spans) }

func (n *sortedNames) load(r *replica) {
	budget := namesBudget(r) / 4 * 3 // so that many changes come before the next loading
	r.scan(r.batch, r.key(names), r.key(names+1), func(key, _ []byte) bool {
		n.insert(len(n.spans), key[2:])
		return n.bytes() <= budget
	})
	if n.loaded = true; n.bytes() > budget {
		*n = sortedNames{tooMany: true}
	}
}

// find returns the place that a name has, or would have.
func (n *sortedNames) find(name string) (place int, found bool) {
	return slices.BinarySearchFunc(n.spans, []byte(name), func(s nameSpan, name []byte) int { return bytes.Compare(n.text[s.from:s.to], name) })
}

func (n *sortedNames) insert(place int, name []byte) {
	n.spans = slices.Insert(n.spans, place, nameSpan{uint32(len(n.text)), uint32(len(n.text) + len(name))})
	n.text = append(n.text, name...)
}

// apply follows a change to the table. Past a budget it forgets all, and a later listing loads them afresh.
func (n *sortedNames) apply(change nameChange, budgetBytes int) {
	switch place, found := n.find(change.name); {
	case !n.loaded:
	case change.created && !found:
		n.insert(place, []byte(change.name))
	case !change.created && found:
		//sim:plant deleted-name-listed skip
		n.spans = slices.Delete(n.spans, place, place+1)
	}
	if n.bytes() > budgetBytes {
		*n = sortedNames{}
	}
}
