package merge

// Advice is tested before it is given. This file replays a lost commit against its winners' text, under each declaration that its shard might get.

import (
	"strings"
	"sync"

	"github.com/goccy/go-json/jsontext"

	"readgate/internal/core/cluster"
)

// AdvisedKinds are those that a replay tries, narrowest first.
var AdvisedKinds = []string{"numbers:1%", "log", "list", "sections"}

// A Replay is what would have come of a lost commit under one declaration.
type Replay struct {
	cluster.Declaration
	// Fits is set if the change is of the sort that the kind is meant for, and Saved if the commit would also have passed.
	Fits, Saved bool
	// Dealt is set if it would have passed only under this deal.
	Dealt string
	// Unsafe is set if the declaration would let two such commits make wrong data.
	Unsafe bool
	// Suspect is set if it would merge two writes that bring one new name. They may be claims of one thing, or agree by chance.
	Suspect bool
}

// A Loss has the texts of a lost commit: the one that it read, its PUT, and the one that it lost to. Sent is nil if it only read the shard.
type Loss struct{ Read, Sent, Current []byte }

// Replays tries each way to complete what has been declared of a shard, which may be nothing.
func (l Loss) Replays(has cluster.Declaration) (all []Replay) {
	changed := l.Sent
	if changed == nil { // the winners' change is all that says how the shard is used
		changed = l.Current
	}
	kinds, stamps := AdvisedKinds, append([]string{""}, likelyStamps(l.Read)...)
	if has.Kind != "" {
		kinds = []string{has.Kind}
	} else if has.ID == "" {
		has.ID = likelyID(changed)
	}
	if has.Stamp != "" {
		stamps = []string{has.Stamp}
	}
	isJSON := jsontext.Value(l.Read).IsValid() && jsontext.Value(changed).IsValid()
	for _, kind := range kinds {
		for _, stamp := range stamps {
			spelled := cluster.Declaration{Kind: kind, ID: has.ID, Stamp: stamp, Drops: has.Drops, Deal: has.Deal}
			d := Declare(spelled)
			if d.Kind == Numbers {
				spelled.ID = ""
			}
			if isJSON && (d.Kind == Log || d.Kind == Sections) || l.Sent == nil && d.isList() { // whether a list's read holds depends on its session
				continue
			}
			r := l.replay(d, changed)
			r.Declaration = spelled
			all = append(all, r)
		}
	}
	return all
}

func (l Loss) replay(d *Declaration, changed []byte) (r Replay) {
	read, made := d.Parse(l.Read), d.Parse(changed)
	if _, err := Merge(read, made, read, nil); err != nil || distance(read, made) == 0 || Between(read, made).touches(true) {
		return r
	} else if r.Fits = true; d.Kind == Numbers {
		r.Fits, r.Unsafe = judgeSteps(read.integers(), made.integers())
	}
	if !r.Fits {
		return r
	} else if l.Sent == nil {
		r.Saved = (&Claim{Reads: []*Text{read}}).Holds(made) == nil
		return r
	}
	current := d.Parse(l.Current)
	_, err := Merge(read, made, current, nil)
	if r.Saved = err == nil; r.Saved {
		if d.Kind != Numbers {
			r.Unsafe, r.Suspect = nameOneThing(read, made, current)
		}
	} else if d.isList() && d.Deal == nil {
		r.Dealt = savingDeal(read, made, current)
	}
	return r
}

// judgeSteps says whether a change of some integers looks like spending. A number that rises may be a serial number or
// a time, which no two writers may share or add up. One that falls by one may be a serial number too.
func judgeSteps(was, is map[uint64]int64) (spends, unsafe bool) {
	for key, value := range is {
		spends, unsafe = spends || value < was[key]-1, unsafe || value > was[key]
	}
	return spends && !unsafe, unsafe
}

// nameOneThing reports whether a PUT and its winners have both brought a mention of what looks like one id, or of any name
// that their base lacks. Entries that are only reworded may well gain the same word, such as "done", so there it must have a digit.
func nameOneThing(read, sent, current *Text) (id, name bool) {
	winners, onlyAdds := newNames(read, current), len(Between(read, sent).Removed) == 0
	known := sync.OnceValue(func() map[string]int {
		counts := map[string]int{}
		countNames(counts, read.content, 1)
		return counts
	})
	for shared := range newNames(read, sent) {
		if winners[shared] > 0 {
			id = id || idLike.MatchString(shared)
			name = name || (onlyAdds || strings.ContainsAny(shared, digits)) && known()[shared] == 0
		}
	}
	return id, name
}

// savingDeal returns a deal under which a PUT would have claimed another entry and been merged, or "".
func savingDeal(read, sent, current *Text) string {
	deal, redealt := read.claimIn(sent, current)
	_, _, _, unusable := cluster.CutDeal(deal)
	if unusable != nil {
		return ""
	}
	if _, err := Merge(read, read.Parse(redealt), current, nil); err != nil {
		return ""
	}
	return deal
}
