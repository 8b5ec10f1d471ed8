package swarm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"readgate"
	"readgate/internal/verify/history"
)

// A Team makes its group a planning team, which shares a board of tasks, a log, a budget and
// many specs. README.md tells what its agents do.
type Team struct {
	Specs int `toml:"specs"` // 0 if the group is no team
	Tasks int `toml:"tasks"` // lines on the board
	Skim  int `toml:"skim"`  // specs that a task opens and does not need

	// The operations that the agents know, beyond whole reads and edits.
	Append bool `toml:"append"` // to the log, without reading it
	Add    bool `toml:"add"`
	Take   bool `toml:"take"`
	Parts  bool `toml:"parts"`
	// Queue replaces the board by a folder with a shard for each task, from which the agents take.
	Queue bool `toml:"queue"`
	// Plain is set if the agents only GET and PUT, one whole document at a time, and all choose the first open task.
	Plain bool `toml:"plain"`
	// Slips is the chance that a step reads a whole shard in place of using one of them.
	Slips float64 `toml:"slips"`
	// Delegate, if set, has a sub-agent with a session of its own write each plan. It is told the decision that the plan rests on.
	Delegate string `toml:"delegate"`
}

// The values of Team.Delegate.
const (
	delegateUnchecked = "unchecked"
	delegateFork      = "fork"
	delegateForkOnly  = "fork-only" // of the spec that the sub-agent is told of
)

const (
	sectionsPerSpec = 8
	accounts        = 20
	spendingShare   = 0.3 // of tasks
	taskCost        = 10
	openMark        = ": open;"
)

// An office is one run's documents of a team, and a record of what the accepted commits did with them.
type office struct {
	Team
	board, log, budget    string
	specs, waiting, doing string // folders
	filed                 atomic.Int64

	mu       sync.Mutex
	changed  map[passage][]readgate.Position
	accepted map[readgate.Position][]premise
}

// A passage is a spec's decision, a task's line or an account's balance.
type passage struct{ shard, label string }

// A premise is a passage that a plan rests on, with the version in which its agent read it.
type premise struct {
	passage
	version readgate.Position
}

func newOffice(root string, team Team) *office {
	return &office{
		Team: team, board: root + "board.md", log: root + "log.md", budget: root + "budget.json",
		specs: root + "specs/", waiting: root + "open/", doing: root + "doing/",
		changed: map[passage][]readgate.Position{}, accepted: map[readgate.Position][]premise{},
	}
}

// openOffice creates a team's documents. Each run has its own, since the checker must know their text.
func (s *Swarm) openOffice(name string, team Team) (*office, error) {
	o := newOffice(s.Workload.Prefix+name+"/"+s.id+"/", team)
	if run := "/" + name + "." + s.id; team.Plain { // so that prefixes can declare them
		o.board, o.log, o.budget = s.Workload.Prefix+"board"+run+".md", s.Workload.Prefix+"log"+run+".md", s.Workload.Prefix+"budget"+run+".json"
	}
	c := s.choreClient(0, choreGiveUp)
	defer c.close()
	batch := 0
	for writes := range slices.Chunk(o.firstTexts(), 50) {
		batch++
		r := changesRequest(fmt.Sprintf("seed.%s.%s.%d", name, s.id, batch), "1", "", writes, false)
		if c.send(&r); r.op.Status != http.StatusOK {
			return nil, fmt.Errorf("seed: %w", c.failure(&r))
		}
	}
	return o, nil
}

func (o *office) firstTexts() []history.Write {
	var board, budget strings.Builder
	var writes []history.Write
	for range o.Tasks {
		if o.Queue {
			writes = append(writes, o.file("revise a spec"))
		} else {
			board.WriteString(o.newTask() + " revise a spec\n")
		}
	}
	for i := range accounts {
		fmt.Fprintf(&budget, " \"c%d\": 1000000,\n", i)
	}
	writes = append(writes,
		replacing(o.board, board.String()), replacing(o.log, "# Log\n"),
		replacing(o.budget, "{\n"+budget.String()+" \"unit\": \"EUR\"\n}"))
	prose := strings.Repeat("Some prose about this part of the design. ", 12)
	for i := range o.Specs {
		text := fmt.Appendf(nil, "# Spec %d\n", i)
		for k := range sectionsPerSpec {
			text = fmt.Appendf(text, "## Section %d\nDecision %d: r0.\n%s\n", k, k, prose)
		}
		writes = append(writes, replacing(o.spec(i), string(text)))
	}
	return writes
}

// readBack fetches all the documents.
func (o *office) readBack(s *Swarm) error {
	c := s.choreClient(0, choreGiveUp)
	defer c.close()
	names := []string{o.board, o.log, o.budget}
	for i := range o.Specs {
		names = append(names, o.spec(i))
	}
	for _, name := range names {
		r := getRequest("read-back."+s.id, name)
		if c.send(&r); !answered(&r.op) {
			return fmt.Errorf("read-back: %w", c.failure(&r))
		}
	}
	return nil
}

func (o *office) spec(i int) string { return fmt.Sprintf("%ss%d.md", o.specs, i) }

// pickDecision draws a section's decision. Specs with low numbers are more popular.
func (o *office) pickDecision(rng *rand.Rand) passage {
	return passage{o.spec(int(float64(o.Specs) * math.Pow(rng.Float64(), 1.5))), fmt.Sprint(rng.IntN(sectionsPerSpec))}
}

// newTask returns the start of an open task's line. No two have the same number.
func (o *office) newTask() string { return fmt.Sprintf("- T%d%s", o.filed.Add(1), openMark) }

// file returns the write that adds an open task.
func (o *office) file(what string) history.Write {
	line := o.newTask() + " " + what + "\n"
	if o.Queue {
		return replacing(o.waiting+taskOf(line), line)
	}
	return changing(o.board, history.Change{Append: line})
}

func (o *office) noteAccept(at readgate.Position, premises []premise, changed []passage) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.accepted[at] = premises
	for _, p := range changed {
		o.changed[p] = append(o.changed[p], at)
	}
}

// countUnsound counts the accepted commits that rested on a passage which had changed since their
// agent read it. Unlike the checker, it knows what the plans meant, and nothing of the read rules.
func (o *office) countUnsound() (count int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for at, premises := range o.accepted {
		if slices.ContainsFunc(premises, func(p premise) bool {
			return slices.ContainsFunc(o.changed[p.passage], func(change readgate.Position) bool { return p.version < change && change < at })
		}) {
			count++
		}
	}
	return count
}

// lineWith returns the first line of a text that holds a phrase, without its line ending.
func lineWith(text, phrase string) string {
	for line := range strings.Lines(text) {
		if strings.Contains(line, phrase) {
			return strings.TrimSuffix(line, "\n")
		}
	}
	return ""
}

// decide returns the edit that changes a decision, given some text that shows it.
func decide(p passage, text, decision string) history.Write {
	start := "Decision " + p.label + ": "
	return editing(p.shard, lineWith(text, start), start+decision+".")
}
