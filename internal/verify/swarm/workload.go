package swarm

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"readgate"
	"readgate/internal/verify/history"
	"readgate/workloads"
)

// A Workload says which shards there are and how the agents treat them.
// README.md describes every key.
type Workload struct {
	Name     string        `toml:"-"`
	Duration time.Duration `toml:"duration"` // measured, after the warm-up
	Warmup   time.Duration `toml:"warmup"`
	Seed     uint64        `toml:"seed"`
	// Secure makes the swarm refuse to run without TLS and a token.
	Secure bool `toml:"secure"`
	// Load runs the groups that scale this many times as fast, by dividing their
	// thinking and resting. A paced group's rate grows in step.
	Load    float64            `toml:"load"`
	Prefix  string             `toml:"prefix"` // of every shard's name
	Folders map[string]*Folder `toml:"-"`
	Groups  map[string]*Group  `toml:"-"`
}

// A Folder is a numbered set of shards. Lower numbers are more popular.
type Folder struct {
	Shards   int `toml:"shards"`
	MinBytes int `toml:"min_bytes"`
	MaxBytes int `toml:"max_bytes"`
	// Window, if set, confines new tasks to that many shards at a time. It
	// moves on to the next ones every MoveEvery.
	Window    int           `toml:"window"`
	MoveEvery time.Duration `toml:"move_every"`
}

// A Group is a number of agents that follow one script. A task is a choice of
// shards; an attempt at it reads them, thinks and commits.
type Group struct {
	Agents int `toml:"agents"`
	// Rate paces the group at so many attempts a second. With 0, each agent
	// goes on as soon as it has its answers.
	Rate  float64       `toml:"rate"`
	Think time.Duration `toml:"think"` // mean time before a commit
	Rest  time.Duration `toml:"rest"`  // mean time between the tasks of an unpaced agent
	Ramp  time.Duration `toml:"ramp"`  // the least time over which the agents' first tasks are spread
	// Scales subjects an unpaced group to Workload.Load and Workload.Scale, as a
	// paced one always is. Without it, a hot shard's writers stay the same beside any load.
	Scales bool `toml:"scales"`

	Reads      float64 `toml:"reads"` // mean per attempt, the written shards included
	ReadFrom   string  `toml:"read_from"`
	ReadSkew   float64 `toml:"read_skew"` // Zipf's exponent
	AlwaysRead string  `toml:"always_read"`
	Writes     int     `toml:"writes"`   // shards per attempt
	Parallel   int     `toml:"parallel"` // commits that they are shared out among, and that are sent at once
	WriteTo    string  `toml:"write_to"`
	WriteSkew  float64 `toml:"write_skew"`
	Assigned   bool    `toml:"assigned"` // each agent always writes the same shard, and the folder is shared out evenly
	Briefing   int     `toml:"briefing"` // reads with which each session begins, by a fork
	Write      string  `toml:"write"`
	Rewrites   float64 `toml:"rewrites"`    // share of writes that keep none of the text
	WorkingSet int     `toml:"working_set"` // if set, each agent repeats this many tasks
	Listings   float64 `toml:"listings"`    // share of tasks that also list their first shard's folder
	Diffs      bool    `toml:"diffs"`       // a stale shard that is only read is fetched again as a diff
	MCP        bool    `toml:"mcp"`         // reads and commits are calls of tools
	Echo       bool    `toml:"echo"`        // a rejection's changes and receipt stand in for reading again
	// PreferOutline has every request say so. Only a team's agents know what to do with an outline.
	PreferOutline bool `toml:"prefer_outline"`
	// An edit replaces a passage whose length is uniform between these two.
	MinEditBytes int `toml:"min_edit_bytes"`
	MaxEditBytes int `toml:"max_edit_bytes"`

	// Team, if it has specs, replaces all the keys above but Agents, MCP and Echo, and the careless habits.
	Team Team `toml:"team"`

	Session        string        `toml:"session"`
	SessionTasks   int           `toml:"session_tasks"` // if set, a session ends after so many tasks on average
	Balanced       bool          `toml:"balanced"`      // an agent starts on any node, and moves to any other when that is down
	Reset          bool          `toml:"reset"`         // after each task
	RandomNode     bool          `toml:"random_node"`
	NewConnections bool          `toml:"new_connections"`
	Pooled         bool          `toml:"pooled"`     // the agents share their connections to each node
	ResetIdle      time.Duration `toml:"reset_idle"` // a connection that lies idle so long is reset
	Timeout        time.Duration `toml:"timeout"`    // of one try of a request
	GiveUp         time.Duration `toml:"give_up"`    // no new try starts after this long
	ObeyRetryAfter bool          `toml:"obey_retry_after"`
	MoveAfter429   bool          `toml:"move_after_429"`

	// The chances of each careless habit.
	BlindRetries float64 `toml:"blind_retries"`
	Drops        float64 `toml:"drops"` // before a blind retry
	Duplicates   float64 `toml:"duplicates"`
	NoKeys       float64 `toml:"no_keys"`
	HangUps      float64 `toml:"hang_ups"`
	WalkAways    float64 `toml:"walk_aways"`
}

func (g *Group) scales() bool { return g.Scales || g.Rate > 0 }

// declared returns the declarations that the workload is meant for. The checker holds a cluster to these, and it may have stricter ones or none.
func (w *Workload) declared() []history.Declared {
	for _, g := range w.Groups {
		if g.Team.Plain && g.Agents > 0 {
			return []history.Declared{
				{Prefix: w.Prefix + "board/", Kind: history.DeclaredList, ID: "T[0-9]+", Offered: ": offered [0-9a-f]+;", Open: openMark},
				{Prefix: w.Prefix + "log/", Kind: history.DeclaredLog},
				{Prefix: w.Prefix + "budget/", Kind: history.DeclaredNumbers, Percent: 1},
			}
		}
	}
	return nil
}

// private reports whether each of the group's agents writes a shard that no other agent uses.
func (w *Workload) private(g *Group) bool {
	for _, other := range w.Groups {
		if other.ReadFrom == g.WriteTo || other.AlwaysRead == g.WriteTo || other != g && other.WriteTo == g.WriteTo {
			return false
		}
	}
	return g.Assigned && g.Listings == 0 && w.Folders[g.WriteTo].Shards >= g.Agents
}

func (g *Group) isTeam() bool { return g.Team != Team{} }

// The values of Group.Write.
const (
	writePost    = "post" // the whole text, to the shard's own URL
	writeContent = "content"
	writeAppend  = "append"
	writeEdits   = "edits"
	writeDelete  = "delete"
)

// The values of Group.Session.
const (
	sessionAuto  = "auto" // sessionAgent under scope commit, else sessionTask
	sessionAgent = "agent"
	sessionTask  = "task"
)

const maxIncludeDepth = 8

// Load returns a shipped workload, or the one in a file whose name ends in
// ".toml". Each setting, such as "group.agents.reads=500", overrides one key.
func Load(name string, settings ...string) (*Workload, error) {
	w := &Workload{
		Name: strings.TrimSuffix(filepath.Base(name), ".toml"), Duration: time.Minute, Warmup: 10 * time.Second,
		Seed: 1, Load: 1, Prefix: "swarm/", Folders: map[string]*Folder{}, Groups: map[string]*Group{},
	}
	if err := w.include(name, ".", 0); err != nil {
		return nil, err
	}
	for _, setting := range settings {
		if _, err := toml.Decode(setting, &map[string]any{}); err != nil { // a string needs no quotes
			key, value, _ := strings.Cut(setting, "=")
			setting = key + "=" + strconv.Quote(value)
		}
		if err := w.overlay(setting, ".", 0); err != nil {
			return nil, fmt.Errorf("setting %s: %w", setting, err)
		}
	}
	return w, w.validate()
}

// Shipped returns the names of the workloads inside the program.
func Shipped() []string {
	names, _ := fs.Glob(workloads.Files, "*.toml") // the pattern is well formed
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, ".toml")
	}
	return names
}

func (w *Workload) include(name, dir string, depth int) error {
	if depth > maxIncludeDepth {
		return errors.New("workloads include each other")
	}
	var text []byte
	var err error
	if strings.HasSuffix(name, ".toml") {
		if !filepath.IsAbs(name) {
			name = filepath.Join(dir, name)
		}
		text, err = os.ReadFile(name)
	} else if text, err = workloads.Files.ReadFile(name + ".toml"); err != nil {
		err = fmt.Errorf("give a .toml file or one of %s", strings.Join(Shipped(), ", "))
	}
	if err == nil {
		err = w.overlay(string(text), filepath.Dir(name), depth)
	}
	if err != nil {
		return fmt.Errorf("workload %s: %w", name, err)
	}
	return nil
}

// overlay applies what text includes, and then the keys that it sets itself.
func (w *Workload) overlay(text, dir string, depth int) error {
	var head struct{ Include []string }
	if _, err := toml.Decode(text, &head); err != nil {
		return err
	}
	for _, name := range head.Include {
		if err := w.include(name, dir, depth+1); err != nil {
			return err
		}
	}
	file := struct {
		*Workload
		Include       []string
		Folder, Group map[string]toml.Primitive
	}{Workload: w}
	meta, err := toml.Decode(text, &file)
	if err != nil {
		return err
	}
	err = errors.Join(
		overlayTables(&meta, file.Folder, w.Folders, Folder{MinBytes: 2000, MaxBytes: 50000}),
		overlayTables(&meta, file.Group, w.Groups, Group{
			Writes: 1, Parallel: 1, Write: writePost, Rewrites: 0.1, MinEditBytes: 40, MaxEditBytes: 360, Session: sessionAuto,
			Timeout: 5 * time.Second, GiveUp: 20 * time.Second,
		}))
	if unknown := meta.Undecoded(); err == nil && len(unknown) > 0 {
		return fmt.Errorf("unknown key %s", unknown[0])
	}
	return err
}

func overlayTables[T any](meta *toml.MetaData, tables map[string]toml.Primitive, into map[string]*T, defaults T) error {
	for name, table := range tables {
		if into[name] == nil {
			into[name] = new(defaults)
		}
		if err := meta.PrimitiveDecode(table, into[name]); err != nil {
			return err
		}
	}
	return nil
}

// Scale multiplies the agents and rates of the groups that scale, and the folders
// that they write to, so that each agent and each shard is as busy as before.
func (w *Workload) Scale(factor float64) {
	scaled := func(n int) int { return max(1, int(math.Round(float64(n)*factor))) }
	written := map[*Folder]bool{}
	for _, g := range w.Groups {
		if g.scales() && g.Agents > 0 {
			g.Agents, g.Rate = scaled(g.Agents), g.Rate*factor
			if f := w.Folders[g.WriteTo]; f != nil && !written[f] {
				f.Shards, written[f] = scaled(f.Shards), true
			}
		}
	}
}

// LargestGroup returns the group with the most agents.
func (w *Workload) LargestGroup() *Group {
	return largest(w.Groups, func(g *Group) int { return g.Agents })
}

// LargestFolder returns the folder with the most shards, or nil if there is none.
func (w *Workload) LargestFolder() *Folder {
	if len(w.Folders) == 0 {
		return nil
	}
	return largest(w.Folders, func(f *Folder) int { return f.Shards })
}

func largest[T any](m map[string]T, size func(T) int) T {
	return m[slices.MaxFunc(sortedKeys(m), func(a, b string) int { return size(m[a]) - size(m[b]) })]
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

// Names go into URLs and headers as they are, so they hold nothing to escape.
var (
	plainName   = regexp.MustCompile(`^[\w-]+$`)
	plainPrefix = regexp.MustCompile(`^([\w-]+/)*$`)
	plainShard  = regexp.MustCompile(`^[\w/.-]+$`)
)

func (w *Workload) validate() error {
	var problems []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	need(w.Duration >= time.Second && w.Warmup >= 0 && w.Duration%time.Second == 0 && w.Warmup%time.Second == 0,
		"duration and warmup must be whole seconds, and duration at least 1s")
	need(w.Load > 0, "load must be above 0")
	need(plainPrefix.MatchString(w.Prefix), "prefix must be folders of letters, digits, - and _, each ending in /")
	need(len(w.Groups) > 0, "a workload needs a group")
	for _, name := range sortedKeys(w.Folders) {
		f := w.Folders[name]
		need(plainName.MatchString(name), "folder %q: use letters, digits, - and _ in its name", name)
		need(f.Shards > 0, "folder %s needs shards", name)
		need(0 < f.MinBytes && f.MinBytes <= f.MaxBytes && f.MaxBytes <= readgate.MaxShardBytes,
			"folder %s: need 0 < min_bytes <= max_bytes <= %d", name, readgate.MaxShardBytes)
		need(f.Window == 0 || f.Window > 0 && f.MoveEvery > 0, "folder %s: a window needs move_every", name)
	}
	for _, name := range sortedKeys(w.Groups) {
		g := w.Groups[name]
		need(plainName.MatchString(name), "group %q: use letters, digits, - and _ in its name", name)
		need(min(float64(g.Agents), g.Rate, g.Reads, g.ReadSkew, g.WriteSkew, float64(g.Writes), float64(g.WorkingSet), float64(g.Briefing), float64(g.SessionTasks)) >= 0 &&
			min(g.Think, g.Rest, g.Ramp, g.GiveUp, g.ResetIdle) >= 0 && g.Timeout > 0, "group %s: a number is negative, or timeout is 0", name)
		if t := g.Team; g.isTeam() {
			need(t.Specs >= 2 && t.Tasks > g.Agents && t.Skim >= 0 && 0 <= t.Slips && t.Slips <= 1 && g.Rate == 0,
				"group %s: a team needs two specs, more tasks than agents, slips from 0 to 1, and no rate", name)
			need(slices.Contains([]string{"", delegateUnchecked, delegateFork, delegateForkOnly}, t.Delegate), "group %s: delegate must be unchecked, fork or fork-only", name)
			continue
		}
		need(g.Parallel <= max(g.Writes, 1), "group %s: parallel must not be above writes", name)
		need(g.Writes > 0 || g.Reads > 0, "group %s neither reads nor writes", name)
		need(g.Writes == 0 || w.Folders[g.WriteTo] != nil, "group %s: write_to must name a folder", name)
		need(g.Reads <= float64(g.Writes) || w.Folders[g.ReadFrom] != nil, "group %s: read_from must name a folder", name)
		need(g.Briefing == 0 || w.Folders[g.ReadFrom] != nil && w.Folders[g.ReadFrom].Shards > 1, "group %s: a briefing needs read_from to name a folder of several shards", name)
		need(!g.Assigned || g.Writes == 1, "group %s: assigned needs writes = 1", name)
		need(g.AlwaysRead == "" || w.Folders[g.AlwaysRead] != nil, "group %s: always_read must name a folder", name)
		need(slices.Contains([]string{writePost, writeContent, writeAppend, writeEdits, writeDelete}, g.Write),
			"group %s: write must be post, content, append, edits or delete", name)
		need(slices.Contains([]string{sessionAuto, sessionAgent, sessionTask}, g.Session),
			"group %s: session must be auto, agent or task", name)
		need(0 < g.MinEditBytes && g.MinEditBytes < g.MaxEditBytes, "group %s: need 0 < min_edit_bytes < max_edit_bytes", name)
		// A tool's result has neither the version of a deleted shard nor a mark of a replay, which the checker needs.
		need(!g.MCP || g.Write != writeDelete && g.Duplicates == 0 && g.HangUps == 0 && !g.Diffs,
			"group %s: mcp cannot go with deletes, duplicates, hang_ups or diffs", name)
		chances := []float64{g.Rewrites, g.Listings, g.BlindRetries, g.Drops, g.Duplicates, g.NoKeys, g.HangUps, g.WalkAways}
		need(slices.Min(chances) >= 0 && slices.Max(chances) <= 1, "group %s: a chance must be from 0 to 1", name)
	}
	return errors.Join(problems...)
}
