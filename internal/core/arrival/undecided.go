package arrival

// A first copy is only in memory, so a session must keep its forgiven reads while any node has one. Hence named entries can also be found by their session.

import (
	"slices"

	"readgate"
)

// maxUndecided is how many keys are kept for a session. The oldest stay, since they are the likeliest to have been given up.
const maxUndecided = 16

// NoteUndecided lets Undecided find a key's entry.
func (t *Table) NoteUndecided(session, key readgate.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteUndecided(session, key)
}

func (t *Table) noteUndecided(session, key readgate.ID) {
	if keys := t.undecided(session); len(keys) < maxUndecided && !slices.Contains(keys, key) {
		t.keysOf.Put(session, append(keys, key))
	}
}

// Undecided returns the keys of a session's entries that have waited, broken off or been refused.
func (t *Table) Undecided(session readgate.ID) []readgate.ID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.undecided(session)
}

func (t *Table) undecided(session readgate.ID) (keys []readgate.ID) {
	noted, _ := t.keysOf.Get(session)
	for _, key := range noted {
		if _, found := t.named.Get(key); found {
			keys = append(keys, key)
		}
	}
	return keys
}
