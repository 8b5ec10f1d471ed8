package cluster

import (
	"errors"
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
	if len(text) > maxPrefixesBytes {
		return errors.New("give fewer or shorter prefixes")
	}
	var prefixes []string
	for prefix := range strings.SplitSeq(text, ",") {
		switch prefix = strings.TrimSpace(prefix); {
		case prefix == "":
		case !readgate.ValidShard(prefix+"x") && !readgate.ValidShard(prefix), prefix != "*" && strings.HasSuffix(prefix, "*"):
			return errors.New("give the start of shards' names, such as specs/ or board.md, or * alone for all")
		default:
			prefixes = append(prefixes, prefix)
		}
	}
	slices.Sort(prefixes)
	s.Rules.Parts = Prefixes(strings.Join(slices.Compact(prefixes), ","))
	return nil
}}
