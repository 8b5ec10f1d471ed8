package waste

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"readgate/internal/core/cluster"
)

// A Command follows some of a report's advice. It repeats the values that the cluster has, since cluster set would replace them.
type Command struct {
	Purpose string `json:"purpose"`
	Text    string `json:"text"` // for a POSIX shell
	Gain    string `json:"gain"`
}

// commandsFor follows advise.
func commandsFor(r *Report, settings *cluster.Settings) (commands []Command) {
	for _, c := range []struct {
		purpose  string
		remedies []Remedy
	}{
		{"For agents that cannot be changed, declare these together. docs/merges.md says what that gives up.", []Remedy{Declare, Deal}},
		{"For agents that can read parts:", []Remedy{Parts}},
	} {
		choices, stored := cluster.Choices{}, settings.Stored()
		mentions, alone := 0, 0
		for _, s := range r.Shards {
			helped := false
			for _, a := range s.Advice {
				helped = slices.Contains(c.remedies, a.Remedy) && choose(choices, stored, a.Settings) || helped
			}
			if helped {
				mentions, alone = mentions+s.Wasted, alone+s.Alone
			}
		}
		if len(choices) == 0 {
			continue
		}
		text := "readgate cluster set"
		for _, flag := range choices.Flags() {
			name, value, _ := strings.Cut(flag, "=")
			text += " " + name + " '" + strings.ReplaceAll(value, "'", `'\''`) + "'"
		}
		// Each mention of another subject takes one attempt away at most.
		most := min(r.Wasted, mentions)
		least := min(most, max(alone, r.Wasted-(r.Mentions-mentions)))
		gain := fmt.Sprintf("Likely gain: %d to %d of %d wasted attempts. Look again afterwards, since one busy shard can hide others.", least, most, r.Wasted)
		commands = append(commands, Command{c.purpose, text, gain})
	}
	return commands
}

// choose adds values to those that are chosen or stored already, unless the cluster would refuse any.
func choose(choices, stored, more cluster.Choices) bool {
	next := maps.Clone(choices)
	for name, value := range more {
		if _, chosen := next[name]; !chosen {
			next[name] = stored[name]
		}
		separator := "\n"
		if name == cluster.Parts {
			separator = ","
		}
		if !slices.Contains(strings.Split(next[name], separator), value) {
			next[name] = strings.TrimPrefix(next[name]+separator+value, separator)
		}
	}
	if len(more) == 0 || next.Check() != nil {
		return false
	}
	maps.Copy(choices, next)
	return true
}
