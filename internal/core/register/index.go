package register

import (
	"maps"
	"slices"
	"sync"

	"readgate/internal/core/arrival"
)

// An index has the holders of each flag. A flood leaves millions, so it is in shards: no commit waits for more than one change.
type index [1 << 8]shard

// A shard has some of the flags. Most have one holder, so that one takes no pointer.
type shard struct {
	mu     sync.Mutex
	first  map[arrival.Flag]holder
	others map[arrival.Flag][]holder
}

// A holder has raised one flag some times, for doubts of one origin.
type holder struct {
	ledger ledger
	origin uint32
	count  int32
}

// A ledger stands for one edition of one process. The flags of one that has ended are ignored until they are swept out.
type ledger uint32

func (x *index) lock(flag arrival.Flag) *shard {
	s := &x[uint32(flag)%uint32(len(x))]
	s.mu.Lock()
	return s
}

// appendOthers adds the holders of some flags, but for those of one origin.
func (x *index) appendOthers(holders []holder, flags []arrival.Flag, origin uint32) []holder {
	for _, flag := range flags {
		s := x.lock(flag)
		holders = s.appendHolders(holders, flag)
		s.mu.Unlock()
	}
	return slices.DeleteFunc(holders, func(h holder) bool { return h.origin == origin })
}

func (s *shard) appendHolders(holders []holder, flag arrival.Flag) []holder {
	if h, found := s.first[flag]; found {
		return append(append(holders, h), s.others[flag]...)
	}
	return holders
}

func (s *shard) put(flag arrival.Flag, holders []holder) {
	if s.first == nil {
		s.first, s.others = map[arrival.Flag]holder{}, map[arrival.Flag][]holder{}
	}
	switch len(holders) {
	case 0:
		delete(s.first, flag)
		delete(s.others, flag)
	case 1:
		s.first[flag] = holders[0]
		delete(s.others, flag)
	default:
		s.first[flag], s.others[flag] = holders[0], slices.Clone(holders[1:])
	}
}

func (x *index) apply(by ledger, change arrival.Change) {
	s := x.lock(change.Flag)
	defer s.mu.Unlock()
	var room [4]holder
	holders := s.appendHolders(room[:0], change.Flag)
	i := slices.IndexFunc(holders, func(h holder) bool { return h.ledger == by && h.origin == change.Origin })
	if i < 0 {
		i, holders = len(holders), append(holders, holder{ledger: by, origin: change.Origin})
	}
	if holders[i].count++; change.Ends {
		holders[i].count -= 2
	}
	s.put(change.Flag, slices.DeleteFunc(holders, func(h holder) bool { return h.count <= 0 }))
}

// sweep removes the flags of the ledgers that have ended.
func (s *shard) sweep(hasEnded func(holder) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for flag := range s.others {
		s.put(flag, slices.DeleteFunc(s.appendHolders(nil, flag), hasEnded))
	}
	maps.DeleteFunc(s.first, func(_ arrival.Flag, h holder) bool { return hasEnded(h) })
}
