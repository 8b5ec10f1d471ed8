package replica

import (
	"context"
	"encoding/binary"
	"sort"
	"sync"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// Each replica remembers whose its latest events were, so that a gateway can ask what has happened since a position.
// A replica knows nothing of who is interested. Any of them can thus go on where another stopped, and a restart,
// a move or a failover has no subscription to lose. journal/watchers.md has the alternatives.

// A Topic stands for one session, shard or folder among those of a partition. Two may share one.
type Topic uint32

// Pruning is the topic of the events that may prune any session of their partition.
const Pruning Topic = 0

// TopicOf returns the topic of the events that an ID owns.
func TopicOf(id readgate.ID) Topic { return Topic(binary.LittleEndian.Uint32(id[8:]) | 1) }

// An Item is one event, as far as the news tells it.
type Item struct {
	Position readgate.Position
	Topic    Topic
}

// A Bulletin is what has happened in one partition.
type Bulletin struct {
	Partition int
	// Items has every event after Since, up to and including Through, in order. It may have later ones.
	Since, Through readgate.Position
	Items          []Item
	// Gap is set if Since is later than the position that was asked for, because the replica does not remember that far back.
	Gap bool
}

// Fields implements wire.Message.
func (b *Bulletin) Fields(c *wire.Codec) {
	wire.Int(c, &b.Partition)
	wire.Int(c, &b.Since)
	wire.Int(c, &b.Through)
	c.Bool(&b.Gap)
	last := b.Since
	for i := range wire.Len(c, &b.Items) {
		item := &b.Items[i]
		step := item.Position - last
		wire.Int(c, &step)
		last += step
		item.Position = last
		wire.Int(c, &item.Topic)
	}
}

// news is a replica's latest events. Store.backlogs guards it.
type news struct {
	since readgate.Position // it has every later one
	items []Item
}

const (
	// Store.MemoryBytes over newsShare is for news, within these bounds for each replica. At
	// the most, half of it lasts a second while a partition has a thousand events in one.
	newsShare, itemBytes = 128, 16
	minItems, maxItems   = 16, 2048
)

func (s *Store) newsLimit() int {
	return int(min(max(s.share(s.MemoryBytes/newsShare)/itemBytes, minItems), maxItems))
}

func topicOfEvent(e *event.Event) Topic {
	//sim:plant silent-cutoff false
	if e.Kind == event.KindPrune {
		return Pruning
	}
	return TopicOf(e.Owner)
}

// expect prefetches what add will touch.
func (n *news) expect() {
	prefetch.Room(n.items[len(n.items):len(n.items):min(len(n.items)+1, cap(n.items))])
}

// add adds an event, which the replica's position must not have reached yet.
func (n *news) add(e *event.Event, limit int) {
	if half := len(n.items) / 2; len(n.items) >= limit {
		//sim:plant forgotten-news skip
		n.since = n.items[half-1].Position
		n.items = n.items[:copy(n.items, n.items[half:])]
	}
	n.items = append(n.items, Item{e.Position, topicOfEvent(e)})
}

// bulletin fills in one that has its Partition and Since.
func (r *replica) bulletin(b *Bulletin) error {
	return r.with(func() { // a replica that has been closed gets no events, and its position goes on
		b.Through = r.position()
		r.store.backlogs.Lock()
		defer r.store.backlogs.Unlock()
		items := r.news.items
		b.Since, b.Gap = max(b.Since, r.news.since), b.Since < r.news.since
		b.Items = append(b.Items, items[sort.Search(len(items), func(i int) bool { return items[i].Position > b.Since }):]...)
	})
}

// News gets a bulletin for each partition in since, from the position that is given for it through atLeast or later.
// It calls heard with each as it comes, on any goroutine, and returns when all have come or ctx has ended.
func (s *Store) News(ctx context.Context, since []Bulletin, atLeast readgate.Position, heard func([]Bulletin)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, sh := range s.router.ShareOutPartitions(len(since), func(i int) int { return since[i].Partition }) {
		calls.Go(func() {
			q := &newsQuery{atLeast, route.Pick(sh, since)}
			if answer, err := s.newsFrom(ctx, sh.Source, q); err == nil {
				heard(*answer)
				return
			}
			//sim:probe news asked of other replicas
			for i := range q.since {
				calls.Go(func() {
					var answer bulletins
					if s.router.Ask(ctx, rpc.News, &newsQuery{atLeast, q.since[i : i+1]}, q.since[i].Partition, nil, &answer) == nil {
						heard(answer)
					}
				})
			}
		})
	}
}

func (s *Store) newsFrom(ctx context.Context, source string, q *newsQuery) (*bulletins, error) {
	if source == s.Self.Address {
		return s.serveNews(ctx, q)
	}
	answer := new(bulletins)
	err := s.RPC.Call(ctx, s.router.HedgeAfter(), source, rpc.News, q, answer)
	if err != nil {
		s.router.Failed(source)
	}
	return answer, err
}

func (s *Store) serveNews(ctx context.Context, q *newsQuery) (*bulletins, error) {
	answer := make(bulletins, len(q.since))
	for i, asked := range q.since {
		answer[i] = Bulletin{Partition: asked.Partition, Since: asked.Since}
		r, err := s.replica(ctx, asked.Partition, q.atLeast)
		if err == nil {
			err = r.bulletin(&answer[i])
		}
		if err != nil {
			return nil, err
		}
	}
	return &answer, nil
}

type newsQuery struct {
	atLeast readgate.Position
	since   bulletins
}

func (q *newsQuery) Fields(c *wire.Codec) {
	wire.Int(c, &q.atLeast)
	q.since.Fields(c)
}

type bulletins []Bulletin

func (b *bulletins) Fields(c *wire.Codec) { wire.Slice(c, (*[]Bulletin)(b)) }
