package rollcall

import (
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
)

func TestTallyVouchesForNoMoreThanItsMarksDo(t *testing.T) {
	nodes := &cluster.Map{Nodes: []cluster.Node{{ID: 0, Incarnation: 2}, {ID: 1, Incarnation: 2}}}
	var many []arrival.Flag
	for i := range 100_000 {
		many = append(many, arrival.Flag(2*i))
	}
	large, small := archiveOf(many), archiveOf([]arrival.Flag{2, 7})
	c, now := newCounter(), time.Unix(1000, 0)
	var held archive // by node 1
	for _, step := range []struct {
		name    string
		after   time.Duration
		first   *mark // of node 0, or nil
		want    readgate.Position
		flagged []arrival.Flag
	}{
		{"a sound mark", 0, &mark{incarnation: 2, flags: []arrival.Flag{5}}, 10, []arrival.Flag{5}},
		{"which grows old", markLasts + 1, nil, 0, nil},
		{"one of an earlier process", markEvery, &mark{incarnation: 1}, 0, nil},
		{"one whose archive the leader lacks", markEvery, &mark{incarnation: 2, archive: large.sentTo(large.id)}, 0, nil},
		{"one that brings it", markEvery, &mark{incarnation: 2, archive: large}, 10, []arrival.Flag{2, 4}},
		{"one that then only names it", markEvery, &mark{incarnation: 2, archive: large.sentTo(large.id)}, 10, []arrival.Flag{2, 4}},
		{"one with a new archive, before the next merge", markEvery, &mark{incarnation: 2, archive: small}, 0, []arrival.Flag{2, 4}},
		{"and after it", time.Second, &mark{incarnation: 2, archive: small.sentTo(small.id)}, 10, []arrival.Flag{2, 7}},
	} {
		if now = now.Add(step.after); step.first != nil {
			step.first.upTo = 10
			c.take(nodes, step.first, now)
		}
		now = now.Add(recountEvery)
		got := c.take(nodes, &mark{reach: reach{1, 20, 0}, incarnation: 2, has: held.id}, now)
		if got.archive.id == held.id && len(got.archive.flags) > 0 || !got.archive.fill(held) {
			t.Errorf("after %s the archive is sent twice, or not at all", step.name)
		}
		held = got.archive
		flagged := slices.DeleteFunc([]arrival.Flag{2, 4, 5, 7}, func(flag arrival.Flag) bool { return !got.has(flag, 1) })
		if !slices.Equal(got.reaches, []reach{{0, step.want, 0}, {1, 20, 0}}) || !slices.Equal(flagged, step.flagged) {
			t.Errorf("after %s the marks reach %v and flag %v, want %d and %v", step.name, got.reaches, flagged, step.want, step.flagged)
		}
	}
}

func TestNodeIgnoresOnlyTheFlagsThatNoOtherHas(t *testing.T) {
	c, now := newCounter(), time.Unix(1000, 0)
	for node, flags := range [][]arrival.Flag{{1, 1, 3}, {2, 3}} {
		c.marks[cluster.NodeID(node)] = &mark{reach: reach{node: cluster.NodeID(node)}, flags: flags, came: now}
	}
	got := c.count(&cluster.Map{Nodes: []cluster.Node{{ID: 0}, {ID: 1}}}, now)
	for flag, want := range map[arrival.Flag]bool{1: false, 2: true, 3: true, 4: false} {
		if got.has(flag, 0) != want {
			t.Errorf("node 0 heeds flag %d: %v", flag, !want)
		}
	}
}
