// Package recent has a map that keeps only its latest entries.
package recent

import (
	"sync"
	"sync/atomic"
)

// Capacity is how many entries a Map is sure to keep. It may keep twice as many.
const Capacity = 1 << 15

// A Map is safe for concurrent use. The zero value is empty, and looking into an empty one takes no lock.
type Map[K comparable, V any] struct {
	any        atomic.Bool
	mu         sync.Mutex
	young, old map[K]V
}

// Empty reports whether it has no entry.
func (m *Map[K, V]) Empty() bool { return !m.any.Load() }

// Get returns a key's value, if it has one.
func (m *Map[K, V]) Get(key K) (value V, ok bool) {
	if m.Empty() {
		return value, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.get(key)
}

func (m *Map[K, V]) get(key K) (value V, ok bool) {
	if value, ok = m.young[key]; !ok {
		value, ok = m.old[key]
	}
	return value, ok
}

// Update gives a key the value that change makes of what Get would return.
func (m *Map[K, V]) Update(key K, change func(old V, ok bool) V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	value := change(m.get(key))
	if m.young == nil || len(m.young) >= Capacity {
		m.young, m.old = map[K]V{}, m.young
	}
	m.young[key] = value
	m.any.Store(true)
}

// Delete removes a key.
func (m *Map[K, V]) Delete(key K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.young, key)
	delete(m.old, key)
	m.any.Store(len(m.young)+len(m.old) > 0)
}
