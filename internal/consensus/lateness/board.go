package lateness

import (
	"maps"
	"math"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// A link's score does not say which of its ends is to blame. But a slow node spoils all its links, so a node's score
// is that of its best link. It is slow if that is Late, and contrast times as bad as both the best link between two
// members and the score of most nodes. So it takes two prompt members to find a node slow, fewer than half
// of the nodes can be slow, and none is when all are busy. A node stays slow until it is below half of that limit.
const contrast = 4

// Where all links are a little bad, one is prompt now and then by chance, and another Late. So what has been usual
// goes on counting, and fades over usualMemory. No more than Late/2 of it is kept, so that a bad spell hides no later fault.
const usualMemory = 2 * time.Minute

// A Board holds the nodes' latest measures, at one member. The zero value is ready for use.
type Board struct {
	posts map[cluster.NodeID]post
	slow  map[cluster.NodeID]time.Time // since when

	usual    float64
	reviewed time.Time
}

type post struct {
	links []Link
	at    time.Time
}

// Post takes a node's measures from its heartbeat.
func (b *Board) Post(node cluster.NodeID, links []Link) {
	if b.posts == nil {
		b.posts = map[cluster.NodeID]post{}
	}
	b.posts[node] = post{links, time.Now()}
}

// Review decides anew which nodes are slow.
func (b *Board) Review() {
	maps.DeleteFunc(b.posts, func(_ cluster.NodeID, p post) bool { return time.Since(p.at) > timing.LiveWithin })
	scores, betweenMembers := b.scores()
	was := b.slow
	if b.slow = map[cluster.NodeID]time.Time{}; len(betweenMembers) == 0 {
		return
	}
	usual := max(slices.Min(betweenMembers), slices.Sorted(maps.Values(scores))[len(scores)/2])
	kept := min(b.usual, float64(Late/2)) * math.Exp(-time.Since(b.reviewed).Seconds()/usualMemory.Seconds())
	b.usual, b.reviewed = max(float64(usual), kept), time.Now()
	limit := max(Late, Score(contrast*b.usual))
	for node, score := range scores {
		if since, slow := was[node]; slow && score >= limit/2 {
			b.slow[node] = since
		} else if score >= limit {
			//sim:probe node found slow
			b.slow[node] = time.Now()
		}
	}
}

// scores returns those of the nodes, and of the links between members. Such a link is measured at both ends, and has
// the worse measure: an end sees only its own packets lost, and may always happen to ask when the other is running.
func (b *Board) scores() (nodes map[cluster.NodeID]Score, betweenMembers []Score) {
	nodes = map[cluster.NodeID]Score{}
	for node, p := range b.posts {
		for _, l := range p.links {
			far, live := b.posts[l.Member]
			if !live {
				continue
			}
			if back := slices.IndexFunc(far.links, func(l Link) bool { return l.Member == node }); back >= 0 {
				l.Score = max(l.Score, far.links[back].Score)
				betweenMembers = append(betweenMembers, l.Score)
			}
			if best, found := nodes[node]; !found || l.Score < best {
				nodes[node] = l.Score
			}
		}
	}
	return nodes, betweenMembers
}

// Slow returns the nodes that the last review found slow.
func (b *Board) Slow() []cluster.NodeID { return slices.Sorted(maps.Keys(b.slow)) }

// SlowSince returns when a node was found slow, and whether it still is.
func (b *Board) SlowSince(node cluster.NodeID) (time.Time, bool) {
	since, slow := b.slow[node]
	return since, slow
}
