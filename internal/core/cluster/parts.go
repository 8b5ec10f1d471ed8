package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"readgate"
)

// Parts is the name of the rule that says which shards may be read in parts.
const Parts = "parts"

const maxPrefixesBytes = 4096

// Prefixes are the starts of shards' names, in order and between commas. "*" stands for every name.
type Prefixes string

// Match reports whether a name starts with any of the prefixes.
func (p Prefixes) Match(name string) bool {
	for prefix := range strings.SplitSeq(string(p), ",") {
		if prefix == "*" || prefix != "" && strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

var partsRule = rule{Parts, func(s *Settings) string { return string(s.Rules.Parts) }, func(s *Settings, text string) error {
	prefixes, err := listOfPrefixes(text)
	s.Rules.Parts = Prefixes(strings.Join(prefixes, ","))
	return err
}}

// listOfPrefixes returns those between the commas of a text, in order.
func listOfPrefixes(text string) (prefixes []string, _ error) {
	if len(text) > maxPrefixesBytes {
		return nil, errors.New("give fewer or shorter prefixes")
	}
	for prefix := range strings.SplitSeq(text, ",") {
		if prefix = strings.TrimSpace(prefix); isPrefix(prefix) {
			prefixes = append(prefixes, prefix)
		} else if prefix != "" {
			return nil, errors.New("give the start of shards' names, such as specs/ or board.md, or * alone for all")
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes), nil
}

func isPrefix(text string) bool {
	return text == "*" || text != "" && !strings.HasSuffix(text, "*") && (readgate.ValidShard(text+"x") || readgate.ValidShard(text))
}

// Check refuses choices that an operator may not make. That is more than With does, which must load all that an earlier release has stored.
func (c Choices) Check() error {
	if _, err := (Settings{}).With(c); err != nil {
		return err
	}
	for _, name := range []string{Parts, Valid} {
		entries, _ := listOfPrefixes(c[name]) // With has taken them
		for _, entry := range entries {
			if prefix, _ := cutFormat(entry); prefix != "*" && strings.Contains(prefix, "*") {
				return fmt.Errorf("--%s=%.40s: that is a pattern, and would match no shard: give the start of shards' names, such as specs/, or * alone for all", name, entry)
			}
		}
	}
	return nil
}
