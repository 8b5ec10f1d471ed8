package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A replica counts what a folder holds once it is asked about that folder. It walks the names in order, a few at a time,
// and meanwhile adds each write to a name that it has passed. Nothing of this is stored, so a restart counts again.

const (
	// With 256 partitions, a node counts about 160,000 shards a second.
	namesPerCount = 64
	countInterval = 100 * time.Millisecond
	// maxTallies leaves room for the folders of quotas that have since been dropped.
	maxTallies = 512
	// countPatience is how long a count waits for a partition whose replicas are not known to be down.
	countPatience = time.Second
)

// A FolderSize is what the current shards under a folder come to.
type FolderSize struct {
	Bytes  int64 `json:"bytes"`
	Shards int64 `json:"shards"`
	// Partial is set while some are yet to be counted.
	Partial bool `json:"partial,omitempty"`
	// Missing is how many partitions have been left out, since none of their replicas answers. It is never sent.
	Missing int `json:"-"`
}

// Fields implements wire.Message.
func (u *FolderSize) Fields(c *wire.Codec) {
	wire.Int(c, &u.Bytes)
	wire.Int(c, &u.Shards)
	c.Bool(&u.Partial)
}

// Add adds another, which may be negative.
func (u *FolderSize) Add(more FolderSize) {
	u.Bytes, u.Shards, u.Partial = u.Bytes+more.Bytes, u.Shards+more.Shards, u.Partial || more.Partial
	u.Missing += more.Missing
}

// A folderTally is one partition's share of a folder's usage.
type folderTally struct {
	FolderSize
	folder string
	next   string // the names before it have been counted
}

// currentSize returns the bytes of a shard's content. A head from before format 7 does not have it.
func (r *replica) currentSize(shard readgate.ID, h *head) int64 {
	if h.exists && h.sizePlusOne == 0 {
		var rev Revision
		r.revision(shard, h, h.version, &rev)
		return int64(rev.Bytes)
	}
	return int64(max(0, h.sizePlusOne-1))
}

// resize counts a write, before it is applied to the shard's head.
func (r *replica) resize(shard readgate.ID, h *head, name []byte, exists bool, bytes int) {
	for _, t := range r.tallies {
		if string(name) < t.folder || string(name) >= t.next {
			continue
		}
		switch t.Bytes += int64(bytes) - r.currentSize(shard, h); {
		case exists && !h.exists:
			t.Shards++
		case h.exists && !exists:
			t.Shards--
		}
	}
	h.sizePlusOne = int32(bytes) + 1
}

// countSome takes a tally a little further.
func (r *replica) countSome(t *folderTally) {
	var found []string
	end := t.folder + "\xff" // UTF-8 has no such byte
	r.scan(r.batch, r.key(names, []byte(t.next)...), r.key(names, []byte(end)...), func(key, _ []byte) bool {
		found = append(found, string(key[2:]))
		return len(found) <= namesPerCount
	})
	if t.next, t.Partial = end, len(found) > namesPerCount; t.Partial {
		found, t.next = found[:namesPerCount], found[namesPerCount]
	}
	for _, name := range found {
		id := readgate.Subject{Name: name}.ID()
		t.Add(FolderSize{Bytes: r.currentSize(id, r.head(id)), Shards: 1})
	}
}

func (r *replica) countRest(t *folderTally) {
	for more := true; more && wait.For(r.store.running, countInterval); {
		more = false
		_ = r.with(func() { // a replica that has gone needs no count
			r.countSome(t)
			more = t.Partial
		})
	}
}

type usageQuery struct {
	target
	folder string
}

func (q *usageQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.String(&q.folder)
}

func (q *usageQuery) answer(r *replica) (*FolderSize, error) {
	u := new(FolderSize)
	return u, r.with(func() {
		if i := slices.IndexFunc(r.tallies, func(t *folderTally) bool { return t.folder == q.folder }); i >= 0 {
			*u = r.tallies[i].FolderSize
			return
		}
		t := &folderTally{folder: q.folder, next: q.folder}
		r.tallies = append(r.tallies[max(0, len(r.tallies)+1-maxTallies):], t)
		if r.countSome(t); t.Partial {
			go r.countRest(t)
		}
		*u = t.FolderSize
	})
}

// A nodeUsageQuery puts a usageQuery to several of a node's partitions.
type nodeUsageQuery struct {
	usageQuery
	partitions cluster.PartitionSet
}

func (q *nodeUsageQuery) Fields(c *wire.Codec) {
	q.usageQuery.Fields(c)
	c.Array(q.partitions[:])
}

// nodeUsage is the sum of those partitions that could answer.
type nodeUsage struct {
	FolderSize
	partitions cluster.PartitionSet
}

func (n *nodeUsage) Fields(c *wire.Codec) {
	n.FolderSize.Fields(c)
	c.Array(n.partitions[:])
}

func (s *Store) serveNodeUsage(ctx context.Context, q *nodeUsageQuery) (*nodeUsage, error) {
	answer := new(nodeUsage)
	answer.partitions = s.askLocally(ctx, &q.partitions, q.atLeast, func(r *replica) error {
		u, err := q.answer(r)
		if err == nil {
			answer.Add(*u)
		}
		return err
	})
	return answer, nil
}

// FolderSize returns what a folder holds. Each partition answers as of a position or later.
// It leaves out those that cannot, unless they are most of them.
func (s *Store) FolderSize(ctx context.Context, folder string, atLeast readgate.Position) (total FolderSize, _ error) {
	patient, giveUp := context.WithCancel(ctx)
	defer giveUp()
	startWaiting := sync.OnceFunc(func() { time.AfterFunc(countPatience, giveUp) }) // a request's context has no child with a timer
	shares, err := askAll(ctx, s, nil, func(source string, wanted *cluster.PartitionSet) (*FolderSize, *cluster.PartitionSet) {
		answer := askNode(ctx, s, source, rpc.NodeUsage, &nodeUsageQuery{usageQuery{target{atLeast: atLeast}, folder}, *wanted}, s.serveNodeUsage)
		return &answer.FolderSize, &answer.partitions
	}, func(ctx context.Context, partition int) (*FolderSize, error) {
		if s.Directory.Map().Partitions[partition].Holds(s.Self.ID) || len(s.router.Sources(partition, true)) > 0 {
			startWaiting()
			if share, err := ask[FolderSize](patient, s, rpc.Usage, &usageQuery{target{partition, atLeast}, folder}); err == nil {
				return share, nil
			}
		}
		return &FolderSize{Partial: true, Missing: 1}, ctx.Err()
	})
	for _, share := range shares {
		total.Add(*share)
	}
	if 2*total.Missing > len(s.Directory.Map().Partitions) {
		return FolderSize{}, context.DeadlineExceeded
	}
	return total, err
}
