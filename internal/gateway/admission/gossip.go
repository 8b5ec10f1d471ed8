package admission

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/net/wire"
)

// A balancer may send each request of an attempt to another node, where it would wait as a newcomer again.
// So a node at which newcomers wait asks all others for their places. Otherwise nothing is sent.
// Each node that asks costs the cluster 40 bytes an attempt. So among many nodes one asks only if its agents roam.
// News that is late or lost makes a request wait longer, and does no other harm.

const (
	// A node is told for as long as it would take to ask so many times.
	asksToLapse = 4
	// A node with at most fewPeers always asks. It has served some read of most attempts, and cannot tell that they roam.
	fewPeers = 10
	// maxChanges is the most that one message has. Further ones are dropped.
	maxChanges = 1 << 14
)

// newsGap is how long changes gather for some number of nodes. When all of a large cluster is overloaded, all ask,
// and packets are what it lacks. So up to 140 nodes, all together send at most 10,000 messages of news a second.
func newsGap(nodes int) time.Duration {
	return min(max(5*time.Millisecond, time.Duration(nodes*nodes)*100*time.Microsecond), 2*time.Second)
}

// askGap is how long a node with so many peers waits before it asks them again.
func askGap(peers int) time.Duration { return max(500*time.Millisecond, 2*newsGap(peers)) }

// Peers are the cluster's other nodes. No method may block.
type Peers interface {
	// Addresses returns those that can be sent news.
	Addresses() []string
	Send(to string, news *News)
	// Listen has hear called with the news that comes.
	Listen(hear func(from string, news *News))
}

// News is what one node tells another.
type News struct {
	asks    bool // the sender wants to be told
	changes []change
}

// A change is a session's new standing.
type change struct {
	key       uint64
	standing  standing
	ageMillis uint32
}

// Fields implements wire.Message.
func (n *News) Fields(c *wire.Codec) {
	c.Bool(&n.asks)
	wire.Slice(c, &n.changes)
}

// Fields implements wire.Message.
func (ch *change) Fields(c *wire.Codec) {
	wire.Int(c, &ch.key)
	wire.Int(c, &ch.ageMillis)
	wire.Int(c, &ch.standing)
}

type gossip struct {
	peers   Peers // nil if there are none
	wanted  atomic.Bool
	roaming roaming

	mu      sync.Mutex
	askers  map[string]time.Time // when each last asked
	nextAsk time.Time            // when this node may again
	changes []change
}

// ask tells all other nodes that newcomers wait here, if those may have places elsewhere.
func (g *gossip) ask() {
	if g.peers == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Now().Before(g.nextAsk) {
		return
	}
	peers := g.peers.Addresses()
	g.nextAsk = time.Now().Add(askGap(len(peers)))
	if len(peers) > fewPeers && !g.roaming.found.Load() {
		return
	}
	go func() {
		for _, to := range peers {
			g.peers.Send(to, &News{asks: true})
		}
	}()
}

func (g *gossip) tell(key uint64, s standing, age time.Duration) {
	if !g.wanted.Load() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.changes) == 0 {
		time.AfterFunc(newsGap(len(g.askers)), g.send)
	}
	if len(g.changes) < maxChanges {
		g.changes = append(g.changes, change{key, s, uint32(age.Milliseconds())})
	}
}

func (g *gossip) send() {
	askLasts := asksToLapse * askGap(len(g.peers.Addresses()))
	g.mu.Lock()
	maps.DeleteFunc(g.askers, func(_ string, asked time.Time) bool { return time.Since(asked) > askLasts })
	g.wanted.Store(len(g.askers) > 0)
	news, askers := &News{changes: g.changes}, slices.Sorted(maps.Keys(g.askers))
	g.changes = nil
	g.mu.Unlock()
	for _, to := range askers {
		g.peers.Send(to, news)
	}
}

func (c *Controller) hear(from string, news *News) {
	if g := &c.gossip; news.asks {
		g.mu.Lock()
		g.askers[from] = time.Now()
		g.wanted.Store(true)
		g.mu.Unlock()
	}
	for _, ch := range news.changes {
		age := time.Duration(ch.ageMillis) * time.Millisecond
		if ch.standing == begun {
			c.seat(ch.key, age)
		} else if ch.standing < standings {
			c.places.set(ch.key, ch.standing, age)
		}
	}
}
