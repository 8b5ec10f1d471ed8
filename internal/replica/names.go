package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// A namesQuery asks one partition for its part of a listing, as of the position in its target.
type namesQuery struct {
	target
	listing
}

func (q *namesQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.String(&q.prefix)
	c.String(&q.after)
	wire.Int(c, &q.limit)
}

func (q *namesQuery) answer(r *replica) (*namesPage, error) {
	page := new(namesPage)
	from, to := max(q.prefix, q.after+"\x00"), q.prefix+"\xff" // UTF-8 has no such byte
	if from >= to {
		return page, nil
	}
	var existed map[string]bool
	limit, kept := max(1, q.limit), false
	err := r.with(func() {
		if existed, kept = r.nameLog.since(q.atLeast); !kept {
			return
		}
		for name := range namesBetween(r, from, to) {
			if _, changed := existed[string(name)]; !changed {
				page.shards = append(page.shards, string(name))
			}
			if len(page.shards) > limit {
				break
			}
		}
	})
	if err != nil || !kept {
		return nil, cmp.Or(err, error(ErrGone))
	}
	// If the scan stopped early it has a name too many, so the page ends before any that it missed.
	for name, was := range existed {
		if was && from <= name && name < to {
			page.shards = append(page.shards, name)
		}
	}
	slices.Sort(page.shards)
	page.shards, page.more = page.shards[:min(limit, len(page.shards))], len(page.shards) > limit
	return page, nil
}

// createOrDelete applies a change to the table of names, and logs it for listings under way.
func (r *replica) createOrDelete(change nameChange) {
	// These go straight into the indexed batch, so that a listing need not have all other writes indexed.
	if key := r.key(names, []byte(change.name)...); change.created {
		r.check(r.batch.Set(key, nil, nil))
	} else {
		r.check(r.batch.Delete(key, nil))
	}
	r.sortedNames.apply(change, namesBudget(r))
	r.nameLog.changes = append(r.nameLog.changes, change)
}

// A nameChange is a shard's creation or deletion.
type nameChange struct {
	cluster.Stamp
	name    string
	created bool
}

// A nameLog lets a replica list its names as they were a moment ago. It is
// trimmed at each checkpoint, like all else that applying the log leaves in memory.
type nameLog struct {
	changes []nameChange // all after floor, oldest first
	floor   readgate.Position
}

// since returns the names that have changed after a position, and whether each
// existed there. It reports false if the log no longer reaches back so far.
func (l *nameLog) since(at readgate.Position) (existed map[string]bool, ok bool) {
	existed = map[string]bool{}
	for _, change := range slices.Backward(l.changes) {
		if change.Position <= at {
			break
		}
		existed[change.name] = !change.created
	}
	return existed, at >= l.floor
}

// trim frees the changes that no listing can need any more, at a log time.
func (l *nameLog) trim(now time.Duration) {
	old := sort.Search(len(l.changes), func(i int) bool { return now-l.changes[i].Time <= timing.KeepNameChanges })
	if old > 0 {
		// Slicing would keep the whole array.
		l.floor, l.changes = l.changes[old-1].Position, append([]nameChange(nil), l.changes[old:]...)
	}
}

type namesPage struct {
	shards []string
	more   bool
}

func (p *namesPage) Fields(c *wire.Codec) {
	c.Strings(&p.shards)
	c.Bool(&p.more)
}
