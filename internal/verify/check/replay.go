package check

import (
	"slices"
	"strings"

	"readgate"
	"readgate/internal/verify/history"
)

// Nobody who sends an add, a take or a blind append knows the text that it will leave. So the checker
// makes each shard's changes itself, in the order of their positions, and holds all answers to the result.

// A splice replaces a range of a text.
type splice struct {
	extent
	with string
}

func (s splice) on(text string) string { return text[:s.from] + s.with + text[s.to:] }

// A revision is the text of a version: some splices on an earlier one, or all of it.
type revision struct {
	base    *revision // nil if whole is the text
	splices []splice
	whole   string
	depth   int
}

// maxRevisionDepth trades the memory for whole texts against the time to rebuild one.
const maxRevisionDepth = 32

func (r *revision) text() string {
	if r.base == nil {
		return r.whole
	}
	return string(r.bytes())
}

func (r *revision) bytes() []byte {
	if r.base == nil {
		return []byte(r.whole)
	}
	text := r.base.bytes()
	for _, s := range r.splices {
		text = slices.Replace(text, s.from, s.to, []byte(s.with)...)
	}
	return text
}

// replay gives the shard's versions their text, as far as the history spells out their writes.
func (c *checker) replay(sh *shard) {
	if sh.declared != nil {
		c.checkSums(sh)
		return
	}
	var text string
	// The text is a guess while a commit of unknown outcome may have come between. A matching digest confirms it.
	var guess *revision
	for i := 1; i < len(sh.versions); i++ {
		old, v := &sh.versions[i-1], &sh.versions[i]
		if old.presence == absent {
			text, guess = "", &revision{}
		}
		var w write
		if v.by != nil {
			w, _ = v.by.write(sh.name)
		}
		sure := true
		switch {
		case w.change != nil && w.change.From != "":
			guess = nil
		case w.change != nil && !w.partial && len(w.change.Edits) == 0:
			text, guess = w.change.Content, &revision{whole: w.change.Content}
		case guess != nil && (w.change != nil || w.blind && v.by.takesLine()):
			sure = (old.text != nil || old.presence == absent) && sh.doubt(v.by.everywhere().end) == 0
			splices, fit := c.splicesOf(v.by, w, text)
			if sure && fit > fits {
				c.violation(MisfitAccepted, ops(old.witness, v.by.op), "the change does not fit version %d of %q", old.position, c.name(sh.name))
			}
			for _, s := range splices {
				text = s.on(text)
			}
			if guess = (&revision{base: guess, splices: splices, depth: guess.depth + 1}); fit != fits {
				guess = nil
			} else if guess.depth > maxRevisionDepth {
				guess = &revision{whole: text}
			}
		default:
			guess = nil
		}
		if guess == nil {
			continue
		}
		if sum := history.Sum([]byte(text)); sum == v.content || sure && v.learn(state{present, sum}, v.by.op) {
			v.text = guess
		} else if sure {
			c.violation(WrongContent, ops(v.by.op, v.witness), "version %d of %q is not what its writes make", v.position, c.name(sh.name))
		}
	}
}

// splicesOf returns what a commit's partial write does to a text.
func (c *checker) splicesOf(cm *commit, w write, text string) ([]splice, fit) {
	switch {
	case w.change == nil:
		return cm.take.onLine(text)
	case w.change.Add != nil:
		s, fit := addTo(text, *w.change.Add)
		return []splice{s}, fit
	case w.blind:
		return []splice{{extent{len(text), len(text)}, w.change.Append}}, fits
	}
	var splices []splice
	for i, e := range w.change.Edits {
		places := occurrences(text, extent{0, len(text)}, e.Old)
		if len(places) == 0 {
			return nil, misfit
		}
		if len(places) > 1 && i == 0 {
			places = c.occurrencesInParts(cm.session, w.shard, text, e.Old)
		}
		if len(places) != 1 {
			return nil, untoldFit
		}
		splices = append(splices, splice{extent{places[0], places[0] + len(e.Old)}, e.New})
		text = splices[i].on(text)
	}
	return splices, fits
}

func occurrences(text string, within extent, phrase string) (places []int) {
	for at := within.from; at < within.to; at++ {
		next := strings.Index(text[at:within.to], phrase)
		if next < 0 {
			break
		}
		at += next
		places = append(places, at)
	}
	return places
}

// occurrencesInParts returns where a phrase lies inside any part of the shard that a session ever read.
func (c *checker) occurrencesInParts(s *session, shard nameID, text, phrase string) (places []int) {
	for q := range s.parts[shard] {
		if !permitsEdits(q) {
			continue
		}
		extents, result := locate(text, q)
		if result == untold {
			return nil
		}
		for _, e := range extents {
			places = append(places, occurrences(text, e, phrase)...)
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// ask answers a question about the version.
func (v *version) ask(q history.Question) answer {
	switch {
	case v.presence == absent:
		return answer{outcome: missing}
	case v.text == nil:
		return answer{}
	}
	return ask(v.text.text(), q)
}

// askAt answers a question about the version at a position.
func (sh *shard) askAt(p readgate.Position, q history.Question) answer {
	if i, ok := sh.search(p); ok {
		return sh.versions[i].ask(q)
	}
	return answer{}
}

// met returns the version that an accepted commit met, or nil if that is in doubt.
func (sh *shard) met(cm *commit) *version {
	if v, _ := sh.before(cm); sh.doubt(cm.everywhere().end) == 0 {
		return v
	}
	return nil
}
