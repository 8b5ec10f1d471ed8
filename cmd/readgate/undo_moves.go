package main

// A commit that deletes some shards and writes others may be a move, as a take is. To revert what it wrote
// without bringing back what it deleted would erase the content, which is mostly someone else's work.

import (
	"slices"

	"readgate"
	"readgate/internal/server/operator"
)

// A jointCommit is one of the session's that wrote several shards.
type jointCommit struct {
	position readgate.Position
	shards   []*shardRevert
}

// noteMoves is called while the commit is the last that has written its shards.
func (c jointCommit) noteMoves() {
	written := slices.DeleteFunc(slices.Clone(c.shards), func(s *shardRevert) bool { return s.last.Deleted })
	for _, s := range c.shards {
		if s.last.Deleted && len(written) > 0 {
			s.movedTo = append(s.movedTo, written)
		}
	}
}

// split reports whether only some of the commit's writes are undone.
func (c jointCommit) split() bool {
	left := len(inState(c.shards, leftStates...))
	return 0 < left && left < len(c.shards)
}

// movedFrom returns each shard that may have the content of one of some sources, after any number of moves, with such a source.
func movedFrom(sources []*shardRevert) map[*shardRevert]*shardRevert {
	found := map[*shardRevert]*shardRevert{}
	for _, source := range sources {
		for moves := slices.Clone(source.movedTo); len(moves) > 0; moves = moves[1:] {
			for _, s := range moves[0] {
				if found[s] == nil {
					found[s], moves = source, append(moves, s.movedTo...)
				}
			}
		}
	}
	return found
}

// holdMoved gives up reverting the shards that may have the content of one that is left.
func holdMoved(shards []*shardRevert) {
	for s, source := range movedFrom(inState(shards, leftStates...)) {
		if s.State == operator.UndoPossible {
			s.State, s.source = undoHeld, source.first.Shard
		}
	}
}

// nextToRevert returns the shards that wait for no source to be brought back. If all do, as after a swap, it returns all.
func nextToRevert(shards []*shardRevert) []*shardRevert {
	all := inState(shards, operator.UndoPossible)
	waiting := movedFrom(all)
	if free := slices.DeleteFunc(slices.Clone(all), func(s *shardRevert) bool { return waiting[s] != nil }); len(free) > 0 {
		return free
	}
	return all
}
