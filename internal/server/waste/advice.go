package waste

import (
	"fmt"

	"readgate/internal/gateway/merge"
)

// A Remedy is a kind of change that saves attempts.
type Remedy string

// The remedies.
const (
	Append   Remedy = "append"
	Add      Remedy = "add"
	Take     Remedy = "take"
	Parts    Remedy = "parts"
	Declare  Remedy = "merge"
	Patience Remedy = "patience"
	Sessions Remedy = "sessions"
	Split    Remedy = "split"
)

// Step says what to do.
func (r Remedy) Step() string {
	switch r {
	case Append:
		return "Have agents append without reading it, unless their plans rest on what it says."
	case Add:
		return "Have agents add to the number, with bounds, without reading it."
	case Take:
		return "If the folder is a queue, have agents take from it and not list it. Otherwise have them list a smaller folder."
	case Parts:
		return "Name it in readgate cluster set --parts, and have agents read only the section, value or lines that they need, or take a line."
	case Declare:
		return "If the agents cannot be changed, declare all such shards at once: readgate observed prints the command. docs/merges.md says what that gives up."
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
	// Kind is what to give --merge, for that remedy.
	Kind string `json:"kind,omitzero"`
}

// A remedy is advised if this many losses speak for it, and they are this share of those that were looked at.
const minEvidence, minShare = 3, 0.25

// advise returns the remedies that remove conflicts before those that only order them.
func advise(s *Shard) []Advice {
	advice := []Advice{}
	consider := func(remedy Remedy, count, of int, what string) {
		if share := float64(count) / float64(of); count >= minEvidence && share >= minShare {
			advice = append(advice, Advice{remedy, share, fmt.Sprintf("%d of %d %s", count, of, what), remedy.Step(), ""})
		}
	}
	consider(Sessions, s.Carried, s.Wasted, "losers had read it before their session's last accepted commit")
	if s.Listing {
		consider(Take, s.Wasted-s.Carried, s.Wasted, "losers had listed or searched it, and others then changed what they had found")
		return advice
	}
	consider(Append, s.Appended, s.Sampled, "sampled losers only appended to it")
	consider(Add, s.Added, s.Sampled, "sampled losers only changed one number in it")
	switch {
	case s.Slight == 0:
		consider(Parts, s.Apart, s.Sampled, "sampled losers changed other lines than the winners")
	case s.Apart == 0:
		consider(Parts, s.Slight, s.Sampled, "sampled losers only read it, and under a quarter of it had changed")
	default:
		consider(Parts, s.Apart+s.Slight, s.Sampled, "sampled losers changed other lines than the winners, or only read it and little had changed")
	}
	if kind, fitting := s.likeliestKind(); kind != "" && fitting >= minEvidence {
		evidence := fmt.Sprintf("%d of %d sampled PUTs fit the kind %s", fitting, s.Puts, kind)
		advice = append(advice, Advice{Declare, float64(fitting) / float64(s.Puts), evidence, Declare.Step(), kind})
	}
	consider(Patience, s.NoTurn, s.Wasted, "losers could not be held until their turn")
	consider(Split, s.Overlapped, s.Sampled, "sampled losers needed the very text that had changed, or much of it had")
	return advice
}

// likeliestKind returns the narrowest declaration that four in five of the sampled PUTs fit, or "". A list or its sections may be appended to.
func (c *Counts) likeliestKind() (kind string, fitting int) {
	appends := c.Shapes[merge.Log]
	for _, k := range []struct {
		kind    string
		fitting int
	}{
		{"numbers:1%", c.Shapes[merge.Numbers]}, {"log", appends}, {"list", appends + c.Shapes[merge.List]}, {"sections", appends + c.Shapes[merge.Sections]},
	} {
		if 5*k.fitting >= 4*c.Puts {
			return k.kind, k.fitting
		}
	}
	return "", 0
}
