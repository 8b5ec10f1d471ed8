package main

// A session may have moved a shard, the source, to another. To revert that other without bringing the source back would take
// someone's work out of the agents' sight. To bring back only the source would reopen a task that someone has gone on with.
// So such shards are linked. Only the record of commits links them, and never their text: what a revert replaces is in the trash.

import (
	"cmp"
	"path"
	"slices"

	"gonum.org/v1/gonum/graph"
	"gonum.org/v1/gonum/graph/simple"
	"gonum.org/v1/gonum/graph/topo"

	"readgate"
	"readgate/internal/server/operator"
)

// A jointCommit is one of the session's, with the shards that it wrote.
type jointCommit struct {
	position readgate.Position
	shards   []*shardRevert
}

// noteMoves takes a commit that deletes some shards and writes others for a move, whatever their text. It is called
// while the commit is the last that has written its shards.
func (c jointCommit) noteMoves() {
	written := slices.DeleteFunc(slices.Clone(c.shards), func(s *shardRevert) bool { return s.last.Deleted })
	deleted := slices.DeleteFunc(slices.Clone(c.shards), func(s *shardRevert) bool { return !s.last.Deleted })
	for _, source := range deleted {
		source.movedTo = append(source.movedTo, written...)
		for _, s := range written {
			if s.last.Created && (len(c.shards) == 2 || endAlike(source, s)) {
				s.origins = append(s.origins, source)
			}
		}
	}
}

// copiesOf has the copies that the session has made of each shard since it last deleted that.
type copiesOf map[string][]*shardRevert

// note links a copy and the delete of its source, which S3's tools send as two commits. It is called as noteMoves is.
func (copies copiesOf) note(c jointCommit) {
	for _, s := range c.shards {
		if from := s.last.From; from != "" && from != s.first.Shard {
			copies[from] = append(copies[from], s)
		}
	}
	for _, source := range c.shards {
		if !source.last.Deleted {
			continue
		}
		for _, s := range copies[source.first.Shard] {
			source.movedTo, s.origins = append(source.movedTo, s), append(s.origins, source)
		}
		delete(copies, source.first.Shard)
	}
}

func endAlike(a, b *shardRevert) bool { return path.Base(a.first.Shard) == path.Base(b.first.Shard) }

// split reports whether only some of the commit's writes are undone.
func (c jointCommit) split() bool {
	left := len(inState(c.shards, leftStates...))
	return 0 < left && left < len(c.shards)
}

// dependents returns the shards that may go back only with this one, or after it.
func (s *shardRevert) dependents() []*shardRevert { return slices.Concat(s.movedTo, s.origins) }

// holdLinked gives up reverting the shards that depend, through any number of moves, on one that is left.
func holdLinked(shards []*shardRevert) {
	seen := map[*shardRevert]bool{}
	for _, left := range inState(shards, leftStates...) {
		for reached := []*shardRevert{left}; len(reached) > 0; reached = reached[1:] {
			for _, s := range reached[0].dependents() {
				if seen[s] {
					continue
				}
				seen[s], reached = true, append(reached, s)
				if s.State == operator.UndoPossible {
					s.State, s.heldBy, s.isSource = undoHeld, cmp.Or(left.heldBy, left.first.Shard), !slices.Contains(reached[0].movedTo, s)
				}
			}
		}
	}
}

// commitsFor divides some shards among commits. Those that are linked to no other may go back in any order. The rest come in groups that
// depend on each other, such as the two ends of a move. Each group is one commit, and follows all that it depends on.
func commitsFor(shards []*shardRevert) (alone []*shardRevert, groups [][]*shardRevert) {
	links, nodes := simple.NewDirectedGraph(), map[*shardRevert]simple.Node{}
	for i, s := range shards {
		nodes[s] = simple.Node(i)
	}
	for _, source := range shards {
		for _, s := range source.dependents() {
			if s != source {
				links.SetEdge(links.NewEdge(nodes[source], nodes[s]))
			}
		}
	}
	for _, s := range shards {
		if links.Node(nodes[s].ID()) == nil {
			alone = append(alone, s)
		}
	}
	for _, component := range slices.Backward(topo.TarjanSCC(links)) {
		slices.SortFunc(component, func(a, b graph.Node) int { return cmp.Compare(a.ID(), b.ID()) })
		var group []*shardRevert
		for _, node := range component {
			group = append(group, shards[node.ID()])
		}
		groups = append(groups, group)
	}
	return alone, groups
}
