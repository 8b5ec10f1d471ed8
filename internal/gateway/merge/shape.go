package merge

// This file guesses the parts of a declaration from a shard's texts. replay.go then tries them. No verdict rests on either.

import (
	"bytes"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// guessedBytes is how much of a text's end is searched for ids, and of its two ends for stamps.
const guessedBytes = 32 << 10

var stampWords = regexp.MustCompile(`(?i)(last[ _]?)?(updated|modified|edited):?`)

// likelyStamps returns the first few different labels in a text that may be a stamp's.
func likelyStamps(text []byte) (stamps []string) {
	const most = 2
	if len(text) > 2*guessedBytes {
		text = slices.Concat(text[:guessedBytes], text[len(text)-guessedBytes:])
	}
	for _, found := range stampWords.FindAll(text, -1) {
		if label := string(found); !slices.Contains(stamps, label) {
			stamps = append(stamps, label)
		}
	}
	hasNoColon := func(label string) int { return len(":") - strings.Count(label, ":") }
	slices.SortStableFunc(stamps, func(a, b string) int { return hasNoColon(a) - hasNoColon(b) })
	return stamps[:min(len(stamps), most)]
}

// minAlike is how many entries must share a mark.
const minAlike = 3

var idLike = regexp.MustCompile(`(\b[A-Z]+|\b[A-Za-z]+[-_]|#)[0-9]+\b`)

// likelyID returns the pattern that most different ids in a text have, or "".
func likelyID(text []byte) string {
	text = text[max(0, len(text)-guessedBytes):]
	best, different, times, seen := "", map[string]int{}, map[string]int{}, map[string]bool{}
	for _, found := range idLike.FindAllSubmatch(text, -1) {
		prefix := string(found[1])
		if times[prefix]++; !seen[string(found[0])] {
			seen[string(found[0])] = true
			different[prefix]++
		}
		if different[prefix] > different[best] {
			best = prefix
		}
	}
	if best == "" {
		return ""
	} else if pattern := best + "[0-9]+"; best == "#" || len(regexp.MustCompile(pattern).FindAll(text, -1)) == times[best] {
		return pattern
	}
	return `\b` + best + "[0-9]+" // as beside the T of a time
}

var timeLike = regexp.MustCompile(`\d:\d\d|\d{4}-\d\d-\d\d|^\d{10}`)

// countNames adds n for each thing that a text may name: each word, and each that has a digit together with the word before it, as in "job 7".
func countNames(counts map[string]int, text []byte, n int) {
	isApart := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("_.:/#-", r)
	}
	before := ""
	for field := range bytes.FieldsFuncSeq(text, isApart) {
		word := string(bytes.Trim(field, ".:-"))
		if word == "" {
			continue
		} else if counts[word] += n; strings.ContainsAny(word, digits) {
			counts[before+" "+word] += n
		}
		before = word
	}
}

const digits = "0123456789"

// newNames returns those that a text's new and changed entries have more often than the ones that they replace. A time is none.
func newNames(earlier, text *Text) map[string]int {
	counts := map[string]int{}
	for n, pair := range map[int][2]*Text{1: {text, earlier}, -1: {earlier, text}} {
		for s := range pair[0].beyond(pair[1]) {
			if !s.stamp {
				countNames(counts, pair[0].textOf(s), n)
			}
		}
	}
	maps.DeleteFunc(counts, func(name string, n int) bool {
		return n <= 0 || timeLike.MatchString(name[strings.IndexByte(name, ' ')+1:])
	})
	return counts
}

// markLike matches an empty checkbox, or a short word with any signs around it.
var markLike = regexp.MustCompile(`(\[) (\])|([\[(":|] ?)?[A-Za-z]{2,16}( ?[\])";,|])?`)

// claimIn is for a PUT that claims the first of several entries which have the same mark. It returns the deal that
// would offer it another, and the PUT as it would then be. That other entry is one that the current text still has.
func (t *Text) claimIn(sent, current *Text) (deal string, redealt []byte) {
	isFrame := func(s *span) bool { return s.frame || s.stamp }
	gone, added := slices.DeleteFunc(slices.Collect(t.beyond(sent)), isFrame), slices.DeleteFunc(slices.Collect(sent.beyond(t)), isFrame)
	if len(gone) != 1 || len(added) != 1 {
		return "", nil
	}
	was, is := string(t.textOf(gone[0])), string(sent.textOf(added[0]))
	marks := slices.DeleteFunc(markLike.FindAllStringSubmatch(was, -1), func(mark []string) bool { return strings.Contains(is, mark[0]) })
	if len(marks) != 1 {
		return "", nil
	}
	open, before, after := marks[0][0], marks[0][1]+marks[0][3], marks[0][2]+marks[0][4]
	if before == "" || after == "" {
		open, before, after = strings.TrimSuffix(strings.TrimPrefix(open, before), after), "(", ")"
	}
	alike := slices.DeleteFunc(slices.Clone(t.spans), func(s span) bool { return s.frame || !bytes.Contains(t.textOf(&s), []byte(open)) })
	free := slices.IndexFunc(alike, func(s span) bool { return s.key != gone[0].key && current.times(s.key) > 0 })
	if len(alike) < minAlike || alike[0].start != gone[0].start || free < 0 || strings.Count(was, open) != 1 {
		return "", nil
	}
	other := t.textOf(&alike[free])
	unclaimed := slices.Concat(sent.content[:added[0].start], []byte(was), sent.content[added[0].end:])
	claimed := bytes.Replace(other, []byte(open), []byte(before+"claimed"+after), 1)
	return open + "=>" + before + "offered *" + after, bytes.Replace(unclaimed, other, claimed, 1)
}
