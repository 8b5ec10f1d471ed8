package register

import (
	"maps"
	"slices"

	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
)

// An index has the holders of each flag. Most flags have one, and a flood leaves millions, so that one takes no pointer.
type index struct {
	first  map[arrival.Flag]holder
	others map[arrival.Flag][]holder
}

// A holder is a node that has raised one flag some times, for doubts of one origin.
type holder struct {
	node   cluster.NodeID
	origin uint32
	count  int32
}

func newIndex() index {
	return index{map[arrival.Flag]holder{}, map[arrival.Flag][]holder{}}
}

// appendHolders adds those of a flag.
func (x *index) appendHolders(holders []holder, flag arrival.Flag) []holder {
	if h, found := x.first[flag]; found {
		return append(append(holders, h), x.others[flag]...)
	}
	return holders
}

func (x *index) put(flag arrival.Flag, holders []holder) {
	switch len(holders) {
	case 0:
		delete(x.first, flag)
		delete(x.others, flag)
	case 1:
		x.first[flag] = holders[0]
		delete(x.others, flag)
	default:
		x.first[flag], x.others[flag] = holders[0], slices.Clone(holders[1:])
	}
}

func (x *index) apply(node cluster.NodeID, change arrival.Change) {
	var room [4]holder
	holders := x.appendHolders(room[:0], change.Flag)
	i := slices.IndexFunc(holders, func(h holder) bool { return h.node == node && h.origin == change.Origin })
	if i < 0 {
		i, holders = len(holders), append(holders, holder{node: node, origin: change.Origin})
	}
	if holders[i].count++; change.Ends {
		holders[i].count -= 2
	}
	x.put(change.Flag, slices.DeleteFunc(holders, func(h holder) bool { return h.count <= 0 }))
}

// drop removes all of one node's flags.
func (x *index) drop(node cluster.NodeID) {
	isOwn := func(h holder) bool { return h.node == node }
	for flag := range x.others {
		x.put(flag, slices.DeleteFunc(x.appendHolders(nil, flag), isOwn))
	}
	maps.DeleteFunc(x.first, func(_ arrival.Flag, h holder) bool { return isOwn(h) })
}
