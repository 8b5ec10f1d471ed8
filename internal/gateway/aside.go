package gateway

// A fact is what a failed add, a take or a refusal has told a session. It counts as a read, but not for a commit that asks for it
// again. So the witness sets such reads aside before the commit is judged, and an accept ends them.

import (
	"slices"

	"readgate"
	"readgate/internal/core/session"
	"readgate/internal/gateway/maker"
)

func folder(prefix string) readgate.Subject { return readgate.Subject{Name: prefix, Listing: true} }

// setAsideRepeats takes the facts that the commit asks for again out of its view.
func (w *witness) setAsideRepeats() {
	if w.repeated = nil; w.intent.Take != nil {
		w.toldOf, w.beforeChoice = nil, nil
	}
	if !slices.ContainsFunc(w.view.Reads, func(r session.Counted) bool { return r.Fact }) {
		return
	}
	asked := map[readgate.Subject]bool{}
	if w.intent.Take != nil {
		asked[folder(w.intent.Take.From)] = true
	}
	for i := range w.intent.Writes {
		if fact, asks := maker.FactAskedBy(&w.intent.Writes[i]); asks {
			asked[fact] = true
		}
	}
	w.view.Reads = slices.DeleteFunc(slices.Clone(w.view.Reads), func(r session.Counted) bool {
		if !r.Fact || !asked[r.Subject] {
			return false
		}
		w.repeated = slices.Compact(append(w.repeated, r.Subject))
		return true
	})
}

// isRefusals reports whether a read is a refusal's, of a shard, its existence or some of its lines.
func isRefusals(r *session.Counted) bool {
	if !r.Fact {
		return false
	}
	kind, _ := r.Question.Split()
	return r.Whole() || kind == readgate.Exists || kind == readgate.Lines && r.Answer != readgate.NoLineToTake
}

// setAsideRefusals takes out of the commit's view what refusals have told of the shards that it writes. An accept ends those reads.
// It also takes out those that came too late for a repeated request, which stay; see repeat.go.
func (w *witness) setAsideRefusals() {
	ofRefusal := func(r session.Counted) bool { return isRefusals(&r) }
	if w.occasions = nil; !slices.ContainsFunc(w.view.Reads, ofRefusal) {
		return
	} else if w.intent.Take != nil {
		w.setAsideNamed()
		w.beforeChoice = w.view.Reads
		return
	}
	written := make(map[string]bool, len(w.intent.Writes))
	for i := range w.intent.Writes {
		written[w.intent.Writes[i].Shard] = true
	}
	w.occasions = map[string]occasion{}
	w.view.Reads = slices.DeleteFunc(slices.Clone(w.view.Reads), func(r session.Counted) bool {
		if !ofRefusal(r) || !written[r.Name] {
			return false
		}
		w.repeated = slices.Compact(append(w.repeated, r.Subject))
		if earlier, ok := w.occasions[r.Name]; !ok || occasionOf(&r).told < earlier.told {
			w.occasions[r.Name] = occasionOf(&r)
		}
		return true
	})
	sent := w.firstSent()
	w.view.Reads = slices.DeleteFunc(w.view.Reads, func(r session.Counted) bool { return ofRefusal(r) && occasionOf(&r).told >= sent })
}
