package cluster

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/net/wire"
)

// The names of the rules that declare shards; see docs/merges.md. All need version 9.
const (
	Merge       = "merge"
	MergeID     = "merge-id"
	MergeStamp  = "merge-stamp"
	MergeDrops  = "merge-drops"
	Deal        = "deal"
	ShowChanges = "show-changes"
)

// Merges are those rules.
type Merges struct {
	declarations
	// former are those from before dealing was last changed, with all earlier deals, newest first. Agents may still hold texts with their marks.
	former declarations
	// ShowChanges has every rejection show what has changed, and lets a receipt come as the first line of a body.
	ShowChanges bool
}

type declarations struct{ kinds, ids, stamps, drops, deals assignments }

// A Declaration is what an operator has said of one shard, spelled as in the flags. Each part comes from its own longest prefix.
type Declaration struct{ Kind, ID, Stamp, Drops, Deal string }

// Any reports whether some prefix is declared.
func (m *Merges) Any() bool { return m.kinds != "" }

// Declare reports whether the whole PUTs of a shard may be merged.
func (m *Merges) Declare(shard string) bool {
	return m.Any() && m.kinds.of(shard) != "" && !readgate.IsSystemShard(shard)
}

// Deal reports whether a shard's open entries may be dealt to its readers.
func (m *Merges) Deal(shard string) bool {
	return m.deals != "" && m.deals.of(shard) != "" && m.Declare(shard) && HasEntries(m.kinds.of(shard))
}

// HasEntries reports whether a value of Merge is for a list or its sections.
func HasEntries(kind string) bool { return kind == "list" || kind == "sections" }

// Of returns the declaration of a shard that has one.
func (m *declarations) Of(shard string) Declaration {
	return Declaration{m.kinds.of(shard), m.ids.of(shard), m.stamps.of(shard), m.drops.of(shard), m.deals.of(shard)}
}

// EverDealt reports whether any agent may hold a text with the marks of offers.
func (m *Merges) EverDealt() bool { return m.deals != "" || m.former.deals != "" }

// MayBeMarked reports whether an agent's copy of a shard may have the marks of offers.
func (m *Merges) MayBeMarked(shard string) bool {
	return m.EverDealt() && (m.Deal(shard) || m.FormerDeals(shard) != nil)
}

// FormerDeals returns the values of Deal under which a shard may have been shown, other than one that is in force.
func (m *Merges) FormerDeals(shard string) (deals []string) {
	for line := range strings.SplitSeq(string(m.former.deals), "\n") {
		if deal := assignments(line).of(shard); deal != "" && (deal != m.deals.of(shard) || !m.Deal(shard)) {
			deals = append(deals, deal)
		}
	}
	return deals
}

// maxFormerDealsBytes bounds the deals that are remembered. The oldest are forgotten first.
const maxFormerDealsBytes = 2 * maxPrefixesBytes

// follow notes the rules that these take the place of.
func (m *Merges) follow(before *Merges) {
	if before.deals == "" || !before.Any() || m.deals == before.deals && m.kinds == before.kinds {
		return
	}
	lines, size := strings.Split(string(before.deals), "\n"), len(before.deals)
	for line := range strings.SplitSeq(string(before.former.deals), "\n") {
		if line != "" && !slices.Contains(lines, line) && size+len(line) < maxFormerDealsBytes {
			lines, size = append(lines, line), size+1+len(line)
		}
	}
	m.former = before.declarations
	m.former.deals = assignments(strings.Join(lines, "\n"))
}

// Fields implements wire.Message.
func (m *Merges) Fields(c *wire.Codec) {
	for _, d := range []*declarations{&m.declarations, &m.former} {
		for _, a := range []*assignments{&d.kinds, &d.ids, &d.stamps, &d.drops, &d.deals} {
			c.String((*string)(a))
		}
	}
	c.Bool(&m.ShowChanges)
}

// assignments are lines of PREFIX=VALUE, in order. A value may have commas.
type assignments string

func (a assignments) of(shard string) (found string) {
	longest := -1
	for line := range strings.SplitSeq(string(a), "\n") {
		prefix, value, _ := strings.Cut(line, "=")
		if prefix = strings.TrimSuffix(prefix, "*"); value != "" && len(prefix) > longest && strings.HasPrefix(shard, prefix) {
			found, longest = value, len(prefix)
		}
	}
	return found
}

// assignmentRule returns a rule whose values pass a check.
func assignmentRule(name, example string, field func(*Merges) *assignments, check func(string) error) rule {
	return rule{name, func(s *Settings) string { return string(*field(&s.Rules.Merges)) }, func(s *Settings, text string) error {
		if len(text) > maxPrefixesBytes {
			return errors.New("give fewer or shorter prefixes")
		}
		lines := strings.FieldsFunc(text, func(r rune) bool { return r == '\n' })
		slices.Sort(lines)
		lines = slices.Compact(lines)
		for i, line := range lines {
			prefix, value, _ := strings.Cut(line, "=")
			if value == "" || !isPrefix(prefix) || prefix != "*" && strings.Contains(prefix, "*") {
				return fmt.Errorf("give the start of shards' names, = and a value, such as %s", example)
			} else if i > 0 && strings.HasPrefix(lines[i-1], prefix+"=") {
				return fmt.Errorf("give %s once", prefix)
			} else if err := check(value); err != nil {
				return err
			}
		}
		*field(&s.Rules.Merges) = assignments(strings.Join(lines, "\n"))
		return nil
	}}
}

// CutKind splits the value of Merge. slack is the fraction by which a number may move.
func CutKind(value string) (kind string, slack float64, _ error) {
	kind, percent, _ := strings.Cut(value, ":")
	if value == "log" || value == "list" || value == "sections" {
		return kind, 0, nil
	}
	digits, isPercent := strings.CutSuffix(percent, "%")
	if n, err := strconv.ParseFloat(digits, 64); kind == "numbers" && isPercent && err == nil && n >= 0 && n < 100 {
		return kind, n / 100, nil
	}
	return "", 0, errors.New("choose log, list, sections, or numbers with a percentage under 100, as in numbers:1%; repeat the flag for each prefix")
}

// CutDeal splits the value of Deal into the mark of an open entry, and the texts around the tag of one that is on offer.
func CutDeal(value string) (open, before, after string, _ error) {
	open, offered, _ := strings.Cut(value, "=>")
	before, after, _ = strings.Cut(offered, "*")
	if open == "" || before == "" || after == "" || strings.Contains(after, "*") || strings.Contains(offered, open) {
		return "", "", "", errors.New("give the mark of an open entry, => and a different one with one * inside it, such as [ ]=>[offered *]")
	}
	return open, before, after, nil
}

var mergeRule = assignmentRule(Merge, "board.md=list", func(m *Merges) *assignments { return &m.kinds }, func(value string) error {
	_, _, err := CutKind(value)
	return err
})

var mergeIDRule = assignmentRule(MergeID, "board.md=T[0-9]+", func(m *Merges) *assignments { return &m.ids }, func(value string) error {
	pattern, err := regexp.Compile(value)
	if err == nil && pattern.MatchString("") {
		return errors.New("give a pattern that does not match the empty text")
	}
	return err
})

var mergeStampRule = assignmentRule(MergeStamp, "board.md=Last updated", func(m *Merges) *assignments { return &m.stamps }, func(value string) error {
	if strings.TrimSpace(value) == "" {
		return errors.New("give a text that only the stamp has")
	}
	return nil
})

var mergeDropsRule = assignmentRule(MergeDrops, "board.md=1", func(m *Merges) *assignments { return &m.drops }, func(value string) error {
	if n, err := strconv.Atoi(value); err != nil || n < 0 {
		return errors.New("give a number of entries")
	}
	return nil
})

var dealRule = assignmentRule(Deal, "board.md=[ ]=>[offered *]", func(m *Merges) *assignments { return &m.deals }, func(value string) error {
	_, _, _, err := CutDeal(value)
	return err
})

var showChangesRule = rule{ShowChanges, func(s *Settings) string { return strconv.FormatBool(s.Rules.Merges.ShowChanges) }, func(s *Settings, text string) (err error) {
	s.Rules.Merges.ShowChanges, err = parseSwitch(text)
	return err
}}
