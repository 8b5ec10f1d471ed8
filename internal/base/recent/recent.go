// Package recent has a map that keeps only its latest entries. Unlike a cache, it never refuses a new one.
package recent

// Capacity is how many entries a Map is sure to keep. It may keep twice as many.
const Capacity = 1 << 15

// A Map needs its owner's lock. The zero value is empty.
type Map[K comparable, V any] struct{ young, old map[K]V }

// Len returns the number of entries. It may count one twice.
func (m *Map[K, V]) Len() int { return len(m.young) + len(m.old) }

// Get returns a key's value, if it has one.
func (m *Map[K, V]) Get(key K) (value V, ok bool) {
	if value, ok = m.young[key]; !ok {
		value, ok = m.old[key]
	}
	return value, ok
}

// All yields each key and its value, in no fixed order.
func (m *Map[K, V]) All(yield func(K, V) bool) {
	for key, value := range m.old {
		if _, replaced := m.young[key]; !replaced && !yield(key, value) {
			return
		}
	}
	for key, value := range m.young {
		if !yield(key, value) {
			return
		}
	}
}

// Values is All without the keys.
func (m *Map[K, V]) Values(yield func(V) bool) {
	m.All(func(_ K, value V) bool { return yield(value) })
}

// Put gives a key a value. It is for maps in which a missing entry does no harm.
func (m *Map[K, V]) Put(key K, value V) { m.PutSparing(key, value, nil) }

// PutSparing is Put, but shows spare each value that it is about to drop. Those that it spares stay, so it must bound them itself.
func (m *Map[K, V]) PutSparing(key K, value V, spare func(V) bool) {
	if m.young == nil || len(m.young) >= Capacity {
		if spare != nil {
			for oldKey, old := range m.old {
				if _, replaced := m.young[oldKey]; !replaced && spare(old) {
					m.young[oldKey] = old
				}
			}
		}
		m.young, m.old = map[K]V{}, m.young
	}
	m.young[key] = value
}

// Delete removes a key.
func (m *Map[K, V]) Delete(key K) {
	delete(m.young, key)
	delete(m.old, key)
}
