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
	// AlsoCovers are the shards that it declares besides those that were advised, because their names begin alike.
	AlsoCovers []string `json:"also_covers,omitempty"`
}

// A Lister returns up to limit of the shards whose names begin with a prefix, and reports whether those are known to be all.
type Lister func(prefix string, limit int) (shards []string, all bool)

// maxCovered is how many shards one flag may cover. A shard whose name begins more, or some that cannot be listed, gets no command.
const maxCovered = 20

// A draft is a command in the making.
type draft struct {
	choices, stored cluster.Choices
	advised, beside []string // shards
	// These are of the advised shards. The last two are scaled by the share of each one's samples that the command saves.
	sampled, saved  int
	mentions, alone float64
}

// AddCommands gives a report that Merge has returned its commands.
func (r *Report) AddCommands(settings *cluster.Settings, list Lister) {
	declaring, parts := draft{choices: cluster.Choices{}, stored: settings.Stored()}, draft{choices: cluster.Choices{}, stored: settings.Stored()}
	for i := range r.Shards {
		s := &r.Shards[i]
		parts.follow(s, Parts)
		first := slices.IndexFunc(s.Advice, func(a Advice) bool { return len(a.Settings) > 0 && (a.Remedy == Declare || a.Remedy == Deal) })
		if first < 0 {
			continue
		}
		if covered, all := list(s.Name, maxCovered); all {
			declaring.follow(s, Declare, Deal)
			declaring.beside = append(declaring.beside, covered...)
		} else {
			s.Advice[first].omit(fmt.Sprintf("it may cover over %d shards whose names begin alike", maxCovered))
		}
	}
	if len(declaring.choices) > 0 {
		c := declaring.command(r, "For agents that cannot be changed, declare these together. docs/merges.md says what that gives up.")
		c.Gain = fmt.Sprintf("In a replay it saved %d of %d sampled losses. %s", declaring.saved, declaring.sampled, c.Gain)
		c.Purpose += " Each flag covers every shard whose name begins so, also later ones."
		if c.AlsoCovers = declaring.alsoCovers(settings); c.AlsoCovers != nil {
			c.Purpose += fmt.Sprintf(" It therefore ALSO DECLARES %q, for which nothing was tested: do not run it unless it suits those too.", c.AlsoCovers)
		}
		r.Commands = append(r.Commands, c)
	}
	if len(parts.choices) > 0 {
		r.Commands = append(r.Commands, parts.command(r, "For agents that can read parts:"))
	}
}

// follow adds a shard's advice for some remedies.
func (d *draft) follow(s *Shard, remedies ...Remedy) {
	saved, helped := 0, false
	for _, a := range s.Advice {
		if slices.Contains(remedies, a.Remedy) && choose(d.choices, d.stored, a.Settings) {
			saved, helped = saved+a.saved, true
		}
	}
	if helped {
		sampled := max(s.Sampled, saved, 1)
		share := float64(saved) / float64(sampled)
		d.advised, d.sampled, d.saved = append(d.advised, s.Name), d.sampled+sampled, d.saved+saved
		d.mentions, d.alone = d.mentions+share*float64(s.Wasted), d.alone+share*float64(s.Alone)
	}
}

// alsoCovers returns the shards beside the advised ones whose declarations the command would change.
func (d *draft) alsoCovers(settings *cluster.Settings) (covered []string) {
	next, _ := settings.With(d.choices) // choose has checked them
	for _, shard := range d.beside {
		if !slices.Contains(d.advised, shard) && next.Rules.Merges.Of(shard) != settings.Rules.Merges.Of(shard) {
			covered = append(covered, shard)
		}
	}
	slices.Sort(covered)
	return slices.Compact(covered)
}

// Quote makes a text one word of a Command.
func Quote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

func (d *draft) command(r *Report, purpose string) Command {
	text := "readgate cluster set"
	for _, flag := range d.choices.Flags() {
		name, value, _ := strings.Cut(flag, "=")
		text += " " + name + " " + Quote(value)
	}
	// Each mention of another subject takes one attempt away at most.
	most := min(r.Wasted, int(d.mentions))
	least := min(most, max(int(d.alone), r.Wasted-(r.Mentions-int(d.mentions))))
	gain := fmt.Sprintf("Likely gain: %d to %d of %d wasted attempts. Look again afterwards, since one busy shard can hide others.", least, most, r.Wasted)
	return Command{Purpose: purpose, Text: text, Gain: gain}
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
