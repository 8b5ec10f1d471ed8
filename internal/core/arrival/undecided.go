package arrival

// A first copy is only in memory, so a session must keep its forgiven reads while any node has one. Hence named entries can also be found by their session.

import "readgate"

// noteUndecided lets Undecided find a key's entry.
func (t *Table) noteUndecided(session, key readgate.ID) {
	entry, found := t.named.Get(key)
	if !found || entry.session == session {
		return
	}
	entry.session, entry.key = session, key
	if t.putNamed(key, entry); t.keysOf[session] == nil {
		t.keysOf[session] = map[readgate.ID]struct{}{}
	}
	t.keysOf[session][key] = struct{}{}
}

func (t *Table) dropUndecided(session, key readgate.ID) {
	if delete(t.keysOf[session], key); len(t.keysOf[session]) == 0 {
		delete(t.keysOf, session)
	}
}

func (t *Table) deleteNamed(key readgate.ID) {
	entry, found := t.named.Get(key)
	if !found {
		return
	}
	if t.dropUndecided(entry.session, key); entry.told {
		addNews(t, &t.news.Ended, Tag{ID: key})
	}
	t.named.Delete(key)
	t.Flagger.list(Tag{ID: key})
}

// Undecided returns the keys of a session's entries that have waited, broken off or been refused.
// It returns at most two, which is enough to show a commit that there is another than itself.
func (t *Table) Undecided(session readgate.ID) (keys []readgate.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key := range t.keysOf[session] {
		if keys = append(keys, key); len(keys) == 2 {
			break
		}
	}
	return keys
}
