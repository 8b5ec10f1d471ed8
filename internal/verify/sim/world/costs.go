package world

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
)

// A census counts what one more attempt makes the nodes of a busy cluster send each other. It has no faults.
type census struct {
	*world
	home, full *host // neither is a member; the second refuses every request
}

// traffic is some frames, by their purpose, and the bytes of all.
type traffic struct {
	frames map[string]int
	bytes  int
}

// storage is left out: the log's way to the replicas, and look-ups at those. It depends on who keeps a partition, and on no kind of commit.
var storage = []string{"raft", "heartbeat", "feed", "push", "subscribe", "contents", "empty_past", "pasts", "versions", "view", "witness", "stake"}

func (t *traffic) count(frame []byte) {
	if t == nil {
		return
	}
	if purpose := strings.TrimSuffix(rpc.Purpose(frame[0]), "_reply"); !slices.Contains(storage, purpose) {
		t.frames[purpose]++
		t.bytes += len(frame)
	}
}

const (
	thought = 300 * time.Millisecond
	lateBy  = 600 * time.Millisecond
	// crowdGap lies between the quick attempts of a crowd, which keep the leader calling every node as often as it will.
	crowdGap = 1500 * time.Microsecond
)

// A sample is some attempts, and how long the count lasts.
type sample struct {
	attempts     int
	apart, lasts time.Duration
}

var (
	sparse    = sample{16, 53 * time.Millisecond, 2 * time.Second}
	dense     = sample{200, 2 * time.Millisecond, 800 * time.Millisecond}
	lateSpell = sample{400, 2 * time.Millisecond, 2 * time.Second}
)

// runCensus ends the program with a line for each count: its name, its figure, and the details.
//
//	KIND          the messages that one attempt of a kind adds while nodes are nearly idle, but for reports and summaries
//	KIND+marks    with those
//	KIND+crowd    with those, amid a crowd of quick attempts
//	aftermath     the bytes that the usual load takes after a spell of late commits, over those before
func runCensus(nodes int, schedule uint64, trace bool) {
	seedRuntime(schedule)
	c := &census{world: newWorld(plainScenario(nodes, time.Millisecond), schedule, trace)}
	c.found()
	roles := c.byRole()
	c.home, c.full = roles[nodes-1], roles[nodes-2]
	kinds := map[string]func(*sender){"plain": c.plain, "quick": c.quick, "MCP": c.byMCP, "chunked": c.chunked, "late": c.late, "refused": c.refused}

	c.keepBusy()
	time.Sleep(time.Second)
	usual := c.during(nil, sample{lasts: sparse.lasts})
	for _, kind := range []string{"plain", "quick", "MCP", "chunked", "late", "refused"} {
		added := c.during(kinds[kind], sparse).over(usual)
		printCost(kind+"+marks", added, sparse)
		delete(added, "report")
		delete(added, "summary")
		printCost(kind, added, sparse)
	}
	c.during(c.late, lateSpell)
	time.Sleep(time.Second)
	after := c.during(nil, sample{lasts: sparse.lasts})
	print(fmt.Sprintf("cost: aftermath %.2f %v, and before %v\n", float64(after.bytes)/float64(usual.bytes), *after, *usual))

	go func() {
		for range time.Tick(crowdGap) {
			go c.quick(c.newSender(c.unique("crowd"), false))
		}
	}()
	time.Sleep(time.Second) // in which their node begins to keep a tick
	usual = c.during(nil, sample{lasts: dense.lasts})
	for _, kind := range []string{"plain", "quick", "MCP", "chunked"} {
		printCost(kind+"+crowd", c.during(kinds[kind], dense).over(usual), dense)
	}
	os.Exit(0)
}

// over returns the frames that it has more than another.
func (t *traffic) over(usual *traffic) map[string]int {
	added := maps.Clone(t.frames)
	for purpose, frames := range usual.frames {
		added[purpose] -= frames
	}
	maps.DeleteFunc(added, func(_ string, frames int) bool { return frames == 0 })
	return added
}

func printCost(name string, added map[string]int, s sample) {
	sum := 0
	for _, frames := range added {
		sum += frames
	}
	print(fmt.Sprintf("cost: %s %.1f %v\n", name, float64(sum)/float64(s.attempts), added))
}

// plainScenario is a cluster with the product's defaults, and no faults.
func plainScenario(nodes int, delay time.Duration) scenario {
	s := scenario{
		nodes: nodes, partitions: 4, zones: []string{""}, version: cluster.NewestVersion,
		settings: cluster.Settings{Replicas: 3, MaxReads: 10_000},
		network:  memnet.Conditions{Delay: delay, Jitter: 100 * time.Microsecond},
	}
	s.config.ClusterID, s.config.Dir, s.config.MemoryBytes, s.config.Rules = "sim", dataDir, 16<<20, cluster.Choices{}
	return s
}

// keepBusy has every node serve reads, and one serve plain and quick commits. What nodes send by the clock is then the same in each count.
func (c *census) keepBusy() {
	for i, h := range c.hosts {
		reader := c.newSender(fmt.Sprint("reader", i), true)
		reader.call(h, reader.get("nothing")) // which opens its connection
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				reader.session = c.unique("reader") // an old session's reads cost more
				reader.call(h, reader.get("nothing"))
			}
		}()
	}
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			go c.plain(c.newSender(c.unique("usual"), false))
			go c.quick(c.newSender(c.unique("usual"), false))
		}
	}()
	c.crowd(c.full)
}

func (c *census) during(try func(*sender), s sample) *traffic {
	var all sync.WaitGroup
	sent := &traffic{frames: map[string]int{}}
	for i := range s.attempts {
		all.Go(func() {
			time.Sleep(time.Duration(i) * s.apart)
			try(c.newSender(c.unique("agent"), false))
		})
	}
	c.sent = sent
	time.Sleep(s.lasts)
	c.sent = nil
	all.Wait()
	return sent
}

// Each session reads and writes the shard that has its name.

func (c *census) fetch(s *sender, think time.Duration) {
	c.expect(s.call(c.home, s.get(s.session)), http.StatusNotFound)
	time.Sleep(think)
}

func (c *census) expect(got reply, status int) {
	if got.status != status {
		c.failf("a request got %d in place of %d", got.status, status)
	}
}

func (c *census) attempt(s *sender, think time.Duration, write func(shard, content, key string) string) {
	c.fetch(s, think)
	c.expect(s.call(c.home, write(s.session, "x", "k")), http.StatusOK)
}

func (c *census) plain(s *sender)   { c.attempt(s, thought, s.put) }
func (c *census) quick(s *sender)   { c.attempt(s, 0, s.put) }
func (c *census) chunked(s *sender) { c.attempt(s, thought, s.putChunked) }

func (c *census) byMCP(s *sender) {
	c.expect(s.call(c.home, s.post(readCall("fetch", s.session))), http.StatusNotFound)
	time.Sleep(thought)
	c.expect(s.call(c.home, s.putByMCP(s.session, "x", "k")), http.StatusOK)
}

func (c *census) late(s *sender) {
	c.fetch(s, thought)
	l := s.begin(c.home, strings.TrimSuffix(s.put(s.session, "x", "k"), "x"))
	time.Sleep(lateBy)
	l.Send([]byte("x"))
	c.expect(s.await(l), http.StatusOK)
}

func (c *census) refused(s *sender) {
	c.fetch(s, thought)
	c.expect(s.call(c.full, s.put(s.session, "x", "k")), http.StatusTooManyRequests)
	time.Sleep(thought)
	c.expect(s.call(c.home, s.put(s.session, "x", "k")), http.StatusOK)
}
