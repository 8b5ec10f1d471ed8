package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// Rules are the settings that change a commit's verdict and that an operator may change
// while the cluster runs. Settings.MaxReads is one more.
//
// A cluster of format 4 stored none of them: each node had its own flags. There a rule
// has its zero value, which is its default, until it is first stored.
type Rules struct {
	// Version counts the changes. A commit is placed only under the version that it was judged by.
	Version uint64
	// Scope is how long a read counts, unless the agent's token says otherwise.
	Scope readgate.Scope
	// KeyRetention is how long the outcomes of idempotency keys are held. Until it is
	// stored they are all held, because a node that is yet to start may ask for longer.
	KeyRetention time.Duration
	// NoTurns leaves the writers of a contended shard to race.
	NoTurns bool
	// Observe is set if commits that would be rejected for their reads are applied instead.
	Observe bool
	// Naming is left out by Fields, since format 5 had none; the map codes it apart.
	Naming Naming
	// Proxies say who comes through an HTTP proxy. The map codes them apart too, and they have no entry in Defaults.
	Proxies Proxies
	// Parts are the shards that may be read in parts. The same holds for it.
	Parts Prefixes
	// Patience is how long clients wait for an answer, unless their token says otherwise. The same holds for it.
	Patience time.Duration
	// Layout is chosen and stored like the rest. The map codes it apart too.
	Layout Layout
	// Quotas limit folders and holders. The map codes them apart too.
	Quotas Quotas
	// Valid are the shards that must stay valid JSON or YAML. The map codes them apart too.
	Valid Formats
	// TrashRetention is 0 until it is stored; see KeepsTrashFor. The map codes it apart too.
	TrashRetention time.Duration
	// Merges declare shards. The map codes them apart too.
	Merges Merges

	stored uint64 // has a bit for each index into choosable
}

// Fields implements wire.Message.
func (r *Rules) Fields(c *wire.Codec) {
	wire.Int(c, &r.Version)
	wire.Int(c, &r.Scope)
	wire.Int(c, &r.KeyRetention)
	c.Bool(&r.NoTurns)
	c.Bool(&r.Observe)
	wire.Int(c, &r.stored)
}

// Choices gives values to some of the rules. Both are spelled as in the command's flags.
type Choices map[string]string

// The rules' names.
const (
	ReadScope    = "read-scope"
	Observe      = "observe"
	Turns        = "turns"
	KeyRetention = "key-retention"
	MaxReads     = "max-reads"

	BehindHTTPProxy = "behind-http-proxy"
)

// Defaults returns the rules of a cluster whose founder chose none.
func Defaults() Choices {
	return Choices{ReadScope: "session", Observe: "false", Turns: "true", KeyRetention: "1h0m0s", MaxReads: "10000"}
}

// Fields implements wire.Message.
func (ch *Choices) Fields(c *wire.Codec) {
	names := slices.Sorted(maps.Keys(*ch))
	c.Strings(&names)
	if c.Reading() {
		*ch = Choices{}
	}
	for _, name := range names {
		value := (*ch)[name]
		c.String(&value)
		if c.Reading() {
			(*ch)[name] = value
		}
	}
}

// Flags returns the choices as arguments of a command.
func (ch Choices) Flags() (flags []string) {
	for _, name := range slices.Sorted(maps.Keys(ch)) {
		for value := range strings.SplitSeq(ch[name], "\n") { // see assignments
			flags = append(flags, "--"+name+"="+value)
		}
	}
	return flags
}

// A rule turns one setting into text and back.
type rule struct {
	name  string
	show  func(*Settings) string
	parse func(*Settings, string) error
}

var scopeNames = []string{readgate.ScopeSession: "session", readgate.ScopeCommit: "commit"}

// choosable lists the rules. Their order is stored, so add new ones at the end.
var choosable = []rule{
	{ReadScope, func(s *Settings) string { return scopeNames[s.Rules.Scope] }, func(s *Settings, text string) error {
		i := slices.Index(scopeNames, text)
		if i < 0 {
			return errors.New("choose session or commit")
		}
		s.Rules.Scope = readgate.Scope(i)
		return nil
	}},
	{Observe, func(s *Settings) string { return strconv.FormatBool(s.Rules.Observe) }, func(s *Settings, text string) (err error) {
		s.Rules.Observe, err = parseSwitch(text)
		return err
	}},
	{Turns, func(s *Settings) string { return strconv.FormatBool(!s.Rules.NoTurns) }, func(s *Settings, text string) error {
		turns, err := parseSwitch(text)
		s.Rules.NoTurns = !turns
		return err
	}},
	{KeyRetention, func(s *Settings) string { return s.Rules.KeyRetention.String() }, func(s *Settings, text string) error {
		retention, err := time.ParseDuration(text)
		if err != nil || retention <= 0 {
			return errors.New("give a time above zero, such as 1h")
		}
		s.Rules.KeyRetention = retention
		return nil
	}},
	{MaxReads, func(s *Settings) string { return strconv.Itoa(s.MaxReads) }, func(s *Settings, text string) error {
		reads, err := strconv.Atoi(text)
		if err != nil || reads < 1 {
			return errors.New("give a number that is 1 at least")
		}
		s.MaxReads = reads
		return nil
	}},
	sessionHeaderRule, sessionCookieRule, sessionQueryRule, sessionFromRule,
	proxiesRule,
	sessionNetworksRule,
	partsRule,
	patienceRule,
	groupsRule, leaderZoneRule, stopGraceRule,
	quotaRule,
	validRule,
	trashRetentionRule,
	mergeRule, mergeIDRule, mergeStampRule, mergeDropsRule, dealRule, showChangesRule,
}

func parseSwitch(text string) (bool, error) {
	on, err := strconv.ParseBool(text)
	if err != nil {
		return false, errors.New("choose true or false")
	}
	return on, nil
}

// Stored returns the rules that the cluster has stored.
func (s Settings) Stored() Choices {
	stored := Choices{}
	for i, r := range choosable {
		if s.Rules.stored&(1<<i) != 0 || r.name == MaxReads && s.MaxReads != 0 { // format 4 did store that one
			stored[r.name] = r.show(&s)
		}
	}
	return stored
}

// With returns the settings once some choices are stored. Their version rises if that changes anything.
func (s Settings) With(choices Choices) (Settings, error) {
	next := s
	for _, name := range slices.Sorted(maps.Keys(choices)) {
		i := slices.IndexFunc(choosable, func(r rule) bool { return r.name == name })
		if i < 0 {
			return s, fmt.Errorf("%.40q is not one of the cluster's settings", name)
		}
		if err := choosable[i].parse(&next, choices[name]); err != nil {
			return s, fmt.Errorf("--%s=%.40s: %w", name, choices[name], err)
		}
		next.Rules.stored |= 1 << i
	}
	next.Rules.Merges.follow(&s.Rules.Merges)
	if next.Rules.Naming != s.Rules.Naming {
		next.Rules.Naming.Changes++
	}
	if naming, _ := choices.SplitNaming(); len(naming) > 0 {
		next.Rules.Naming.Origin = NamingOfChoice
	}
	if maps.Equal(next.Stored(), s.Stored()) && next.Rules.Naming.Origin == s.Rules.Naming.Origin {
		return s, nil
	}
	next.Rules.Version++
	return next, nil
}

// Unstored returns those of some choices that are for rules which the cluster has yet to store.
func (s Settings) Unstored(choices Choices) Choices {
	unstored := maps.Clone(choices)
	for name := range s.Stored() {
		delete(unstored, name)
	}
	return unstored
}
