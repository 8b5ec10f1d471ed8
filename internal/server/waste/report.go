package waste

import (
	"cmp"
	"slices"

	"readgate/internal/core/cluster"
)

// maxReported bounds one node's report.
const maxReported = 100

// A Subject is a shard, or the listing of a prefix.
type Subject struct {
	Name    string `json:"name"`
	Listing bool   `json:"listing,omitzero"`
}

// String returns a shard's name, or a prefix and a star.
func (s Subject) String() string {
	if s.Listing {
		return s.Name + "*"
	}
	return s.Name
}

// Counts are of the lost attempts that name one subject. They may be too low for a subject that has few.
type Counts struct {
	Wasted  int `json:"wasted"`
	Alone   int `json:"alone"`   // it was their only cause
	Carried int `json:"carried"` // they only read it, and did so before their session's last accepted commit
	NoTurn  int `json:"no_turn"` // they wrote it, and could not be held until their turn

	// Repeated counts those whose session's last rejection had named the same read. They are no evidence of anything else. Repeater is one such session.
	Repeated int    `json:"repeated"`
	Repeater string `json:"repeater,omitzero"`

	// Sampled is the sum of the next five, which say how some of them compare with the writes that they lost to.
	Sampled    int `json:"sampled"`
	Appended   int `json:"appended"`   // the loser only added to the end
	Added      int `json:"added"`      // it only changed one integer of JSON
	Apart      int `json:"apart"`      // it changed other lines than the winners
	Slight     int `json:"slight"`     // it only read the shard, and the winners changed little of it
	Overlapped int `json:"overlapped"` // the winners changed what it changed, the part that it read, or much of what it only read

	// Puts are those that were whole PUTs and changed something, and Reads those that only read the shard and were rejected.
	Puts  Replays `json:"replayed_puts,omitzero"`
	Reads Replays `json:"replayed_reads,omitzero"`
}

func (c *Counts) add(o *Counts) {
	*c = Counts{
		c.Wasted + o.Wasted, c.Alone + o.Alone, c.Carried + o.Carried, c.NoTurn + o.NoTurn, c.Repeated + o.Repeated, cmp.Or(o.Repeater, c.Repeater),
		c.Sampled + o.Sampled, c.Appended + o.Appended, c.Added + o.Added, c.Apart + o.Apart, c.Slight + o.Slight, c.Overlapped + o.Overlapped,
		c.Puts.plus(o.Puts), c.Reads.plus(o.Reads),
	}
}

// A Shard is one row of a report.
type Shard struct {
	Subject
	Counts
	Advice []Advice `json:"advice"`
}

// A Report has the subjects with the most waste first.
type Report struct {
	// Wasted counts every lost attempt once, however many subjects it names.
	Wasted int     `json:"wasted"`
	Shards []Shard `json:"shards"`
	// Mentions counts it once for each.
	Mentions int      `json:"mentions"`
	Holders  []Holder `json:"holders"`
	// Commands are set by AddCommands.
	Commands []Command `json:"commands,omitempty"`
}

// Merge adds reports up, and returns the first few subjects and holders, with the advice for a cluster that has some settings.
func Merge(top int, settings *cluster.Settings, reports ...Report) Report {
	sum := rank(top, reports...)
	sum.Holders = slices.DeleteFunc(sum.Holders, func(h Holder) bool { return h.Wasted == 0 }) // a node reports those, since they may lose at another
	for i := range sum.Shards {
		sum.Shards[i].Advice = advise(&sum.Shards[i], &settings.Rules, sum.Wasted)
	}
	return sum
}

func rank(top int, reports ...Report) Report {
	sum, index := Report{Shards: []Shard{}}, map[Subject]int{}
	for _, r := range reports {
		sum.Wasted, sum.Mentions, sum.Holders = sum.Wasted+r.Wasted, sum.Mentions+r.Mentions, append(sum.Holders, r.Holders...)
		for _, s := range r.Shards {
			if i, seen := index[s.Subject]; seen {
				sum.Shards[i].add(&s.Counts)
			} else {
				index[s.Subject], sum.Shards = len(sum.Shards), append(sum.Shards, s)
			}
		}
	}
	slices.SortFunc(sum.Shards, func(a, b Shard) int {
		return cmp.Or(b.Wasted-a.Wasted, b.Alone-a.Alone, cmp.Compare(a.String(), b.String()))
	})
	sum.Shards, sum.Holders = sum.Shards[:min(len(sum.Shards), top)], rankHolders(top, sum.Holders)
	return sum
}
