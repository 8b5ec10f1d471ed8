package merge

import (
	"bytes"
	"slices"
	"unicode"

	"github.com/zeebo/xxh3"
)

// A script is what a PUT does to a list, whatever the current text.
type script struct {
	*diff
	gaps []gap
	// changed are the spans of the base that stay, with another text. relaid are those that stay the same, with other blank lines or padding.
	changed, relaid []int
	// heirs has, for the spans of the base that go, those of the PUT that they have become.
	heirs map[int]int
	// dropped counts the spans that go with no heir, and are not their session's own.
	dropped int
}

// A gap is the ranges of spans between two that stay, if either has any.
type gap struct {
	baseFrom, baseEnd, sentFrom, sentEnd int
	// anywhere is set for a new member of an object.
	anywhere bool
}

func scriptOf(base, sent *Text, own []Entry) *script {
	s := &script{diff: diffOf(base, sent), heirs: map[int]int{}}
	inBase := map[uint64]run{}
	for _, r := range base.runs() {
		inBase[r.name] = r
	}
	for _, r := range sent.runs() {
		if was, found := inBase[r.name]; found {
			s.addRun(was, r)
			delete(inBase, r.name)
		} else {
			s.gaps = append(s.gaps, gap{sentFrom: r.from, sentEnd: r.end, anywhere: true})
		}
	}
	for _, r := range base.runs() {
		if _, removed := inBase[r.name]; removed {
			s.gaps = append(s.gaps, gap{baseFrom: r.from, baseEnd: r.end})
		}
	}
	s.findHeirs()
	s.countDropped(own)
	return s
}

func (s *script) addRun(base, sent run) {
	g := gap{baseFrom: base.from, sentFrom: sent.from}
	endGap := func(baseEnd, sentEnd int) {
		if g.baseEnd, g.sentEnd = baseEnd, sentEnd; g.baseFrom < baseEnd || g.sentFrom < sentEnd {
			s.gaps = append(s.gaps, g)
		}
		g = gap{baseFrom: baseEnd + 1, sentFrom: sentEnd + 1}
	}
	for i := sent.from; i < sent.end; i++ {
		old := s.source[i]
		if old < 0 || s.moved[old] {
			continue
		}
		was, is := &s.from.spans[old], &s.to.spans[i]
		followsChange := g.baseFrom < old || g.sentFrom < i || old > base.from && !s.intact(old-1)
		endGap(old, i)
		switch {
		case was.exact != is.exact:
			s.changed = append(s.changed, old)
		case s.from.format == lines && !bytes.Equal(s.from.content[was.lead:was.end], s.to.content[is.lead:is.end]), followsChange:
			s.relaid = append(s.relaid, old)
		}
	}
	endGap(base.end, sent.end)
}

// maxLikenesses bounds the pairs of entries whose words one PUT has compared.
const maxLikenesses = 256

// findHeirs follows the spans that go, by their ids or else by their words. No span is the heir of two.
func (s *script) findHeirs() {
	var gone, fresh []int
	for _, g := range s.gaps {
		for i := g.baseFrom; i < g.baseEnd; i++ {
			if s.target[i] >= 0 {
				s.heirs[i] = s.target[i]
			} else {
				gone = append(gone, i)
			}
		}
		for i := g.sentFrom; i < g.sentEnd; i++ {
			if s.source[i] < 0 {
				fresh = append(fresh, i)
			}
		}
	}
	nameOf := func(t *Text, span *span) uint64 {
		if span.frame {
			return t.wording(span) + frameSeed
		} else if id := t.ownID(span); id != 0 {
			return id
		}
		return t.wording(span)
	}
	byName := map[uint64][]int{}
	for _, i := range fresh {
		name := nameOf(s.to, &s.to.spans[i])
		byName[name] = append(byName[name], i)
	}
	taken := map[int]bool{}
	gone = slices.DeleteFunc(gone, func(i int) bool {
		name := nameOf(s.from, &s.from.spans[i])
		if len(byName[name]) == 0 {
			return false
		}
		s.heirs[i], taken[byName[name][0]], byName[name] = byName[name][0], true, byName[name][1:]
		return true
	})
	if fresh = slices.DeleteFunc(fresh, func(i int) bool { return taken[i] }); len(gone)*len(fresh) > maxLikenesses {
		return
	}
	for _, i := range gone {
		if at := slices.IndexFunc(fresh, func(to int) bool { return s.isLike(&s.from.spans[i], &s.to.spans[to]) }); at >= 0 {
			s.heirs[i], fresh = fresh[at], slices.Delete(fresh, at, at+1)
		}
	}
}

// isLike reports whether a new entry has all the words of one without an id. Under another parent it may lack one, such as "open".
func (s *script) isLike(was, is *span) bool {
	if was.frame || is.frame || s.from.ownID(was) != 0 {
		return false
	}
	words := s.from.words(was)
	lacks := len(words) - sharedWords(words, s.to.words(is))
	return lacks == 0 && len(words) > 0 || lacks == 1 && len(words) > 2 && was.under != is.under
}

// sharedWords counts those of some words that are among others.
func sharedWords(words, others [][]byte) (n int) {
	has := map[string]bool{}
	for _, word := range others {
		has[string(word)] = true
	}
	for _, word := range words {
		if has[string(word)] {
			n++
		}
	}
	return n
}

func (t *Text) words(s *span) [][]byte {
	text := t.textOf(s)
	return wordsOf(text[markerLength(text):])
}

func wordsOf(text []byte) [][]byte {
	return bytes.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) })
}

// wording stands for a span's words, in their order.
func (t *Text) wording(s *span) uint64 { return xxh3.Hash(bytes.Join(t.words(s), []byte(" "))) }

// countDropped lets a new span replace one without an id at its place. The session's own are replaced first, so that they hide no other's.
func (s *script) countDropped(own []Entry) {
	isOwn, isHeir := s.ownerOf(own), map[int]bool{}
	for _, heir := range s.heirs {
		isHeir[heir] = true
	}
	for _, g := range s.gaps {
		spare, others := map[bool]int{}, map[bool]int{} // by whether they are frame
		for i := g.sentFrom; i < g.sentEnd; i++ {
			if !isHeir[i] {
				spare[s.to.spans[i].frame]++
			}
		}
		for i := g.baseFrom; i < g.baseEnd; i++ {
			span := &s.from.spans[i]
			switch _, hasHeir := s.heirs[i]; {
			case hasHeir:
			case isOwn(span):
				spare[span.frame]--
			case !span.frame && s.from.ownID(span) != 0:
				s.dropped++
			default:
				others[span.frame]++
			}
		}
		for frame, n := range others {
			s.dropped += max(0, n-max(0, spare[frame]))
		}
	}
}

// ownerOf returns a test of whether a span of the base is one of a session's entries, each of which passes it once.
// One that another has changed since is known by its id, if no other entry has that for its own.
func (s *script) ownerOf(own []Entry) func(*span) bool {
	left := slices.Clone(own)
	return func(span *span) bool {
		at := slices.IndexFunc(left, func(e Entry) bool { return e.Key == span.key && e.Frame == span.frame })
		if id := s.from.ownID(span); at < 0 && id != 0 {
			at = slices.IndexFunc(left, func(e Entry) bool {
				return !e.Frame && len(e.IDs) > 0 && e.IDs[0] == id && s.from.times(e.Key) == 0 && s.from.owners(id) == 1
			})
		}
		if at >= 0 {
			left = slices.Delete(left, at, at+1)
		}
		return at >= 0
	}
}

// owners counts the entries that have an id for their own.
func (t *Text) owners(id uint64) (n int) {
	for i := range t.spans {
		if s := &t.spans[i]; !s.frame && t.ownID(s) == id {
			n++
		}
	}
	return n
}
