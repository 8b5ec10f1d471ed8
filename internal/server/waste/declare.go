package waste

// A declaration is advised only if it has been seen to save the sampled losses, and none of them has shown it to be unsafe.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway/merge"
)

// Replays sums the merge.Replay of some samples, by keyOf their declarations. The keys of Dealt have the deals.
type Replays struct {
	Count   int   `json:"count"`
	Fits    Tally `json:"fits,omitempty"`
	Saved   Tally `json:"saved,omitempty"`
	Dealt   Tally `json:"dealt,omitempty"`
	Unsafe  Tally `json:"unsafe,omitempty"`
	Suspect Tally `json:"suspect,omitempty"`
}

func keyOf(d cluster.Declaration) string {
	return d.Kind + "\n" + d.ID + "\n" + d.Stamp + "\n" + d.Deal
}

func declarationOf(key string) (d cluster.Declaration) {
	for _, part := range []*string{&d.Kind, &d.ID, &d.Stamp, &d.Deal} {
		*part, key, _ = strings.Cut(key, "\n")
	}
	return d
}

// replayed returns the sum for one sample.
func replayed(all []merge.Replay) Replays {
	sum := Replays{1, Tally{}, Tally{}, Tally{}, Tally{}, Tally{}}
	for _, r := range all {
		count := func(in Tally, counts bool) {
			if counts {
				in[keyOf(r.Declaration)]++
			}
		}
		count(sum.Fits, r.Fits)
		count(sum.Saved, r.Saved)
		count(sum.Unsafe, r.Unsafe)
		count(sum.Suspect, r.Suspect)
		r.Deal = r.Dealt
		count(sum.Dealt, r.Dealt != "")
	}
	return sum
}

func (r Replays) plus(o Replays) Replays {
	return Replays{r.Count + o.Count, r.Fits.plus(o.Fits), r.Saved.plus(o.Saved), r.Dealt.plus(o.Dealt), r.Unsafe.plus(o.Unsafe), r.Suspect.plus(o.Suspect)}
}

// byChance says that one sample in so many may be suspect without meaning anything.
const byChance = 20

// A candidate is a declaration, with how many samples it saves without its deal, and how many more with it.
type candidate struct {
	cluster.Declaration
	saved, dealt int
}

// best returns the safe declaration that saves most of some samples, among those that four in five of them fit. Of equals it is the narrowest.
func (a *adviser) best(of *Replays, has cluster.Declaration) (best candidate) {
	agrees := func(has, tried string) bool { return has == "" || has == tried }
	narrowness := func(x, y string) int {
		dx, dy := declarationOf(x), declarationOf(y)
		return cmp.Or(slices.Index(merge.AdvisedKinds, dx.Kind)-slices.Index(merge.AdvisedKinds, dy.Kind), len(dx.Stamp)-len(dy.Stamp), cmp.Compare(x, y))
	}
	for _, key := range slices.SortedFunc(maps.Keys(of.Fits), narrowness) {
		c := candidate{Declaration: declarationOf(key), saved: of.Saved[key]}
		unsafe := a.Puts.Unsafe[key]+a.Reads.Unsafe[key] > 0 || byChance*a.Puts.Suspect[key] > a.Puts.Count
		if 5*of.Fits[key] < 4*of.Count || unsafe || !agrees(has.Kind, c.Kind) || !agrees(has.Stamp, c.Stamp) {
			continue
		}
		for _, dealt := range of.Dealt.ranked() {
			if n := of.Dealt[dealt]; has.Deal == "" && strings.HasPrefix(dealt, key) && n > c.dealt && isEvidence(n, of.Count) {
				c.Deal, c.dealt = declarationOf(dealt).Deal, n
			}
		}
		if c.saved+c.dealt > best.saved+best.dealt {
			best = c
		}
	}
	return best
}

// considerDeclaring returns how many of the sampled PUTs it has found no way to save.
func (a *adviser) considerDeclaring() (unsaved int) {
	has, declared := a.rules.Merges.Of(a.Name), a.rules.Merges.Declare(a.Name)
	if !declared && !a.major {
		return 0
	}
	of, what := &a.Puts, "sampled PUTs would have been merged into the winners' text"
	if of.Count < minEvidence { // another shard's rejections keep agents from writing this one
		of, what = &a.Reads, "sampled reads would have stayed current"
	}
	c := a.best(of, has)
	// A declared shard has turns only for those who starve, so one that saves little would do harm.
	if saved := c.saved + c.dealt; saved < minEvidence || 2*saved < of.Count {
		return a.Puts.Count
	}
	a.declares = true
	if !declared || c.Stamp != has.Stamp {
		found := a.consider(Declare, c.saved+c.dealt, of.Count, what+" under "+c.describe())
		a.setNew(found, cluster.MergeStamp, c.Stamp, has.Stamp)
		if found.saved = c.saved; !declared {
			a.set(found, cluster.Merge, c.Kind)
			a.setNew(found, cluster.MergeID, c.ID, has.ID)
		}
	}
	open, _, _ := strings.Cut(c.Deal, "=>")
	a.set(a.consider(Deal, c.dealt, of.Count, fmt.Sprintf("sampled PUTs took the first entry with %q, and would have been merged with another", open)), cluster.Deal, c.Deal)
	return 0
}

// setNew is set for a part of a declaration that the shard does not have yet.
func (a *adviser) setNew(advice *Advice, name, value, has string) {
	if has == "" {
		a.set(advice, name, value)
	}
}

func (c *candidate) describe() string {
	text := "the kind " + c.Kind
	if c.Stamp != "" {
		text += fmt.Sprintf(", with the stamp %q", c.Stamp)
	}
	if c.dealt > 0 {
		text += ", if dealt"
	}
	return text
}

// A Tally counts samples by a value that a flag could have. It is never changed, so counts can be copied.
type Tally map[string]int

const maxTallied = 32

func (t Tally) plus(other Tally) Tally {
	if len(other) == 0 {
		return t
	}
	sum := maps.Clone(other)
	for value, n := range t {
		sum[value] += n
	}
	for _, rare := range sum.ranked()[min(len(sum), maxTallied):] {
		delete(sum, rare)
	}
	return sum
}

func (t Tally) ranked() []string {
	return slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Or(t[b]-t[a], cmp.Compare(a, b)) })
}
