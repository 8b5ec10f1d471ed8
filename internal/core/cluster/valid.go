package cluster

import (
	"errors"
	"slices"
	"strings"
)

// Valid is the name of the rule that says which shards must stay valid JSON or YAML.
const Valid = "valid"

// A Format is a syntax that a shard must keep to. The empty one allows anything.
type Format string

// The formats.
const (
	JSON Format = "json"
	YAML Format = "yaml"
)

// Formats are prefixes, in order and between commas. Each may be followed by = and a format.
type Formats string

// Of returns the format that a shard must have. The longest prefix decides, and one that names no format goes by the name's extension.
func (f Formats) Of(name string) Format {
	found, longest := Format(""), -1
	for entry := range strings.SplitSeq(string(f), ",") {
		if prefix, format := cutFormat(entry); Prefixes(prefix).Match(name) && len(strings.TrimSuffix(prefix, "*")) > longest {
			found, longest = format, len(strings.TrimSuffix(prefix, "*"))
		}
	}
	if found != "" || longest < 0 {
		return found
	}
	return extensions[strings.ToLower(name[max(0, strings.LastIndexByte(name, '.')):])]
}

var extensions = map[string]Format{".json": JSON, ".yaml": YAML, ".yml": YAML}

func cutFormat(entry string) (prefix string, _ Format) {
	if i := strings.LastIndexAny(entry, "=/"); i >= 0 && entry[i] == '=' {
		return entry[:i], Format(strings.ToLower(entry[i+1:]))
	}
	return entry, ""
}

var validRule = rule{Valid, func(s *Settings) string { return string(s.Rules.Valid) }, func(s *Settings, text string) error {
	entries, err := listOfPrefixes(text)
	var prefixes []string
	for _, entry := range entries {
		prefix, format := cutFormat(entry)
		if !isPrefix(prefix) || prefix != entry && format != JSON && format != YAML {
			return errors.New("give a prefix alone, as in plans/, or with a format, as in plans/=json or plans/=yaml")
		} else if slices.Contains(prefixes, prefix) {
			return errors.New("give each prefix once")
		}
		prefixes = append(prefixes, prefix)
	}
	s.Rules.Valid = Formats(strings.Join(entries, ","))
	return err
}}
