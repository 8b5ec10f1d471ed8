package check

// A write may name the version that it rests on. That counts like a read for its
// own commit, except that rule 12 does not excuse it. Version 0 stands for any absence.

// checkNamedVersions checks that an accepted commit's writes followed the versions that they name.
func (m *memory) checkNamedVersions(cm *commit) {
	for _, w := range cm.writes {
		if old, was := m.shards[w.shard].before(cm); w.named && old.position > w.restsOn && (w.restsOn != 0 || was == present) {
			m.violation(StaleAccepted, ops(old.witness, cm.op),
				"a write that names version %d of %q was made on version %d", w.restsOn, m.name(w.shard), old.position)
		}
	}
}

// restsOn reports whether an entry of a stale_read is a version that the commit names.
func (cm *commit) restsOn(e staleEntry) bool {
	w, _ := cm.write(e.subject.name())
	return w.named && w.restsOn == e.read && !e.subject.listing()
}
