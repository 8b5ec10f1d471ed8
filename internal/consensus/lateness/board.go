package lateness

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// A node is slow if its stops, its delay or its loss is Late, and contrast times as bad as that of half of the nodes.
// So none is when all are busy.
// The three are judged apart: a flood delays every node, and that must hide no node's loss.
const contrast = 4

// It stays slow until it is below half of that limit. One that hardly runs may post nothing for seconds, so silence ends that only after slowFor.
const slowFor = 10 * time.Second

// One long pause takes a busy node just over the limit. If its agents were then sent away, and back five seconds later, every one of
// their sessions would have to be fetched twice. So a node that does not lead must stay over it for lastingFor, or be twice as bad.
const lastingFor = 2 * time.Second

// Where all are a little bad, one is prompt now and then by chance, and another Late. So what has been usual
// goes on counting, and fades over usualMemory. No more than maxUsual of it is kept, so that a bad spell hides no later fault.
const usualMemory = 2 * time.Minute

// maxUsual is higher for loss, which an idle link shows less than a leader's.
var maxUsual = [kinds]Score{stops: Late / 2, delay: Late / 2, loss: Late}

const logScoresEvery = 10 * time.Second

// A Board holds the nodes' latest measures, at one member. The zero value is ready for use.
type Board struct {
	posts  map[cluster.NodeID]post
	slow   map[cluster.NodeID]spell
	scales [kinds]scale
	worst  map[cluster.NodeID]Score // of each node's scores, as of the last review
	burden burden
	load   load
}

// The kinds of score.
const (
	stops = iota
	delay
	loss
	kinds
)

var kindNames = [kinds]string{stops: "stops", delay: "delay", loss: "loss"}

// A spell is the time from a node's first score over the limit to its last that kept it slow.
type spell struct{ first, last time.Time }

type post struct {
	Measures
	at time.Time
}

// A scale sets the limit for one kind of score.
type scale struct {
	usual    float64
	reviewed time.Time
	logged   time.Time
	over     map[cluster.NodeID]time.Time // since when each node has been over the limit, if it is
}

func (s *scale) limit(scores map[cluster.NodeID]Score, maxKept Score) Score {
	s.usual = min(s.usual, float64(maxKept)) * math.Exp(-time.Since(s.reviewed).Seconds()/usualMemory.Seconds())
	if s.reviewed = time.Now(); len(scores) > 0 {
		s.usual = max(s.usual, float64(slices.Sorted(maps.Values(scores))[(len(scores)-1)/2]))
	}
	return max(Late, Score(contrast*s.usual))
}

func (s *scale) noteOver(scores map[cluster.NodeID]Score, limit Score) {
	over := map[cluster.NodeID]time.Time{}
	for node, score := range scores {
		if score >= limit {
			over[node] = cmp.Or(s.over[node], time.Now())
		}
	}
	s.over = over
}

// Post takes a node's measures from its heartbeat.
func (b *Board) Post(node cluster.NodeID, m Measures) {
	if b.posts == nil {
		b.posts, b.slow = map[cluster.NodeID]post{}, map[cluster.NodeID]spell{}
	}
	b.posts[node] = post{m, time.Now()}
}

// Review decides anew which nodes are slow, and logs each change with its figures.
func (b *Board) Review(leader cluster.NodeID, log *slog.Logger) {
	maps.DeleteFunc(b.posts, func(_ cluster.NodeID, p post) bool { return time.Since(p.at) > timing.LiveWithin })
	now := time.Now()
	b.worst = map[cluster.NodeID]Score{}
	for kind, scores := range b.scores() {
		common := b.scales[kind].limit(scores, maxUsual[kind])
		b.scales[kind].noteOver(scores, common)
		for node, score := range scores {
			limit := common
			if node == leader && kind != loss && b.Laden() {
				limit = max(common, ladenLate)
			}
			b.worst[node] = max(b.worst[node], score)
			if s := &b.scales[kind]; score >= Late/2 && b.slow[node].last.IsZero() && now.Sub(s.logged) > logScoresEvery {
				s.logged = now
				log.Info("a node is late", "peer", node, "kind", kindNames[kind], "score", score, "limit", limit, "usual", int(s.usual))
			}
			if s, slow := b.slow[node]; slow && score >= limit/2 {
				b.slow[node] = spell{s.first, now}
			} else if since := b.scales[kind].over[node]; score >= limit && (node == leader || score.Outweighs(limit) || now.Sub(since) >= lastingFor) {
				//sim:probe node found slow
				b.slow[node] = spell{now, now}
				log.Info("a node has turned slow", "peer", node, "kind", kindNames[kind], "score", score, "limit", limit,
					"usual", int(b.scales[kind].usual), "stops", b.posts[node].Stops, "links", b.describeLinks(node))
			}
		}
	}
	maps.DeleteFunc(b.slow, func(node cluster.NodeID, s spell) bool {
		over := now.Sub(s.last) > slowFor || s.last != now && len(b.posts[node].Links) > 0
		if over {
			log.Info("a node is no longer slow", "peer", node, "lasted", now.Sub(s.first).Round(time.Millisecond))
		}
		return over
	})
	shown := b.burden.shown
	if b.burden.review(leader, b.worst, b.slow); b.burden.shown && !shown {
		log.Info("lateness has moved with the lead, which will not be passed on for that", "from", b.burden.former, "to", leader, "score", b.worst[leader])
	}
}

// describeLinks gives the first of a node's links, each as the node and then its peer have measured it.
func (b *Board) describeLinks(node cluster.NodeID) string {
	const described = 12
	var texts []string
	links := b.posts[node].Links
	for _, l := range links[:min(len(links), described)] {
		back, _ := b.posts[l.Peer].linkTo(node)
		texts = append(texts, fmt.Sprintf("%d: delay %d/%d loss %d/%d", l.Peer, l.Delay, back.Delay, l.Loss, back.Loss))
	}
	return strings.Join(texts, ", ")
}

func (m Measures) linkTo(peer cluster.NodeID) (Link, bool) {
	if i, measured := slices.BinarySearchFunc(m.Links, peer, func(l Link, peer cluster.NodeID) int { return cmp.Compare(l.Peer, peer) }); measured {
		return m.Links[i], true
	}
	return Link{}, false
}

// scores returns those of the nodes. A link has the worse measure of its two ends: one sees only its own packets lost, and may always
// happen to ask when the other is running. That does not say which is to blame. But a slow node spoils all its links, so it is judged by its best.
func (b *Board) scores() [kinds]map[cluster.NodeID]Score {
	scores := [kinds]map[cluster.NodeID]Score{{}, {}, {}}
	lower := func(kind int, node cluster.NodeID, score Score) {
		if best, found := scores[kind][node]; !found || score < best {
			scores[kind][node] = score
		}
	}
	for node, p := range b.posts {
		scores[stops][node] = p.Stops
		for _, l := range p.Links {
			if back, measured := b.posts[l.Peer].linkTo(node); measured {
				lower(delay, node, max(l.Delay, back.Delay))
				lower(loss, node, max(l.Loss, back.Loss))
			}
		}
	}
	return scores
}

// Slow returns the nodes that the last review found slow.
func (b *Board) Slow() []cluster.NodeID { return slices.Sorted(maps.Keys(b.slow)) }

// SlowSince returns when a node was found slow, and whether it still is.
func (b *Board) SlowSince(node cluster.NodeID) (time.Time, bool) {
	s, slow := b.slow[node]
	return s.first, slow
}

// Worst returns the highest of a node's scores at the last review.
func (b *Board) Worst(node cluster.NodeID) Score { return b.worst[node] }
