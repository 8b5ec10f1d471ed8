package session

// A Memory is the room for a state's records. Whoever keeps many states can lend it to those that
// have reads at the moment, and so use the same few pieces again and again. The zero value is ready.
type Memory struct {
	records []record
	ended   []ended
	labels  []byte
}

// LendTo gives the room to a state, unless that has its own.
func (m *Memory) LendTo(c *Compact) {
	if s := &c.state; s.pages.first.records == nil && s.ended == nil && s.labels == nil {
		s.pages.first.records, s.ended, s.labels = m.records, m.ended, m.labels
	}
	*m = Memory{}
}

// TakeFrom takes a state's room, with any records in it. If the state is Empty it stays good, but gives no view from before its last event.
func (m *Memory) TakeFrom(c *Compact) {
	s := &c.state
	c.packed, c.copied = Packed{}, 0
	s.emptyAnnex()
	if cap(s.pages.first.records) <= pageRecords && cap(s.ended) <= pageRecords && cap(s.labels) <= slackBytes {
		*m = Memory{s.pages.first.records[:0], s.ended[:0], s.labels}
	}
	s.pages, s.annex, s.ended, s.floor = pages{}, annex{}, nil, max(s.floor, s.active.Position)
}
