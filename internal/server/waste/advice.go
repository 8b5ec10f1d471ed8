package waste

import (
	"cmp"
	"fmt"
	"path"
	"strings"

	"readgate/internal/core/cluster"
)

// A Remedy is a kind of change that saves attempts.
type Remedy string

// The remedies.
const (
	Refetch  Remedy = "refetch"
	Append   Remedy = "append"
	Add      Remedy = "add"
	Take     Remedy = "take"
	Parts    Remedy = "parts"
	Declare  Remedy = "merge"
	Deal     Remedy = "deal"
	Patience Remedy = "patience"
	Sessions Remedy = "sessions"
	Split    Remedy = "split"
)

// Step says what to do.
func (r Remedy) Step() string {
	switch r {
	case Refetch:
		return "Show the model each rejection's text, since a commit that is only sent again can never succeed."
	case Append:
		return "Have agents append without reading it, unless their plans rest on what it says. For that, keep a JSON array as JSON Lines."
	case Add:
		return "Have agents add to the number, with bounds, without reading it."
	case Take:
		return "If the folder is a queue, have agents take from it and not list it. Otherwise have them list a smaller folder."
	case Parts:
		return "Have agents read only the section, value or lines that they need, or take a line."
	case Declare:
		return "If the agents cannot be changed, have their whole PUTs merged."
	case Deal:
		return "Merged or not, claims of one entry collide, so have each reader offered another."
	case Patience:
		return "If the agents' clients wait longer, say how long with readgate cluster set --patience, and leave turns on. Agents need no change, but tasks may take longer."
	case Sessions:
		return "Give each task a session of its own, or have the launcher reset the session when its agent forgets."
	case Split:
		return "These conflicts are real, or the whole shard changes. Split it so that fewer agents share each piece."
	}
	return ""
}

// Advice is one remedy for one subject.
type Advice struct {
	Remedy Remedy `json:"remedy"`
	// Share is that of the subject's losses which speak for it.
	Share    float64 `json:"share"`
	Evidence string  `json:"evidence"`
	Step     string  `json:"step"`
	// Session is the one to look at, for Refetch.
	Session string `json:"session,omitzero"`
	// Settings are the values to add to the cluster's.
	Settings cluster.Choices `json:"settings,omitempty"`

	saved int // how many of the subject's samples those would save
}

// A remedy is advised if this many losses speak for it, and they are this share of those that were looked at.
const minEvidence, minShare = 3, 0.25

func isEvidence(count, of int) bool {
	return count >= minEvidence && float64(count) >= minShare*float64(of)
}

// A declaration gives up part of a promise, so it is advised only for a shard that this share of all losses name.
const minDeclaredShare = 0.1

// An adviser gathers the advice for one subject.
type adviser struct {
	*Shard
	rules  *cluster.Rules
	advice []Advice
	// major is set if it has minDeclaredShare.
	major bool
	// declares is set once it has been advised a declaration.
	declares bool
}

// consider adds some advice if there is enough evidence, and returns it or nil.
func (a *adviser) consider(remedy Remedy, count, of int, what string) *Advice {
	if !isEvidence(count, of) {
		return nil
	}
	share := float64(count) / float64(of)
	a.advice = append(a.advice, Advice{Remedy: remedy, Share: share, Evidence: fmt.Sprintf("%d of %d %s", count, of, what), Step: remedy.Step(), Settings: cluster.Choices{}, saved: count})
	return &a.advice[len(a.advice)-1]
}

// set adds a setting for the subject to some advice, which may be nil. No flag can name a shard that has one of its own signs.
func (a *adviser) set(advice *Advice, name, value string) {
	if advice != nil && value != "" && advice.canName(a.Name, "=*") {
		advice.Settings[name] = a.Name + "=" + value
	}
}

// setParts names the subject's folder, if it has one. A report lists only the busiest shards, and their neighbours would be next.
func (a *adviser) setParts(advice *Advice) {
	if folder, _ := path.Split(a.Name); advice != nil && advice.canName(cmp.Or(folder, a.Name), "=*,") {
		advice.Settings[cluster.Parts] = cmp.Or(folder, a.Name)
	}
}

// canName reports whether a name is free of a flag's own signs. If not, the advice says so.
func (a *Advice) canName(name, signs string) bool {
	i := strings.IndexAny(name, signs)
	if i >= 0 {
		a.omit(fmt.Sprintf("its flag takes no name with %q", name[i:i+1]))
	}
	return i < 0
}

// omit says why no command follows the advice.
func (a *Advice) omit(why string) {
	if note := "; no command is given, since " + why; !strings.HasSuffix(a.Evidence, note) {
		a.Evidence += note
	}
}

// advise returns the remedies that remove conflicts before those that only order them.
func advise(s *Shard, rules *cluster.Rules, allWasted int) []Advice {
	a := adviser{s, rules, []Advice{}, float64(s.Wasted) >= minDeclaredShare*float64(allWasted), false}
	if found := a.consider(Refetch, s.Repeated, s.Wasted, "losers had been told of that very read, and had not fetched again"); found != nil {
		if found.Session = s.Repeater; 2*s.Repeated > s.Wasted { // each node has taken one of the same commit's copies for evidence
			return a.advice
		}
	}
	a.consider(Sessions, s.Carried, s.Wasted, "losers had read it before their session's last accepted commit")
	if s.Listing {
		a.consider(Take, s.Wasted-s.Carried-s.Repeated, s.Wasted, "losers had listed or searched it, and others then changed what they had found")
		return a.advice
	}
	a.consider(Append, s.Appended, s.Sampled, "sampled losers only appended to it")
	a.consider(Add, s.Added, s.Sampled, "sampled losers only changed one number in it")
	why := "sampled losers changed other lines than the winners, or only read it and little had changed"
	if s.Slight == 0 {
		why = "sampled losers changed other lines than the winners"
	} else if s.Apart == 0 {
		why = "sampled losers only read it, and under a quarter of it had changed"
	}
	if found := a.consider(Parts, s.Apart+s.Slight, s.Sampled, why); !rules.Parts.Match(s.Name) {
		a.setParts(found)
	}
	unsaved := a.considerDeclaring()
	if !rules.Merges.Declare(s.Name) { // which has turns only for those who starve
		a.consider(Patience, s.NoTurn, s.Wasted, "losers could not be held until their turn")
	}
	if a.consider(Split, unsaved, s.Puts.Count, "sampled PUTs would be saved by no declaration that is safe to advise") == nil && !rules.Merges.Declare(s.Name) && !a.declares {
		a.consider(Split, s.Overlapped, s.Sampled, "sampled losers needed the very text that had changed, or much of it had")
	}
	return a.advice
}
