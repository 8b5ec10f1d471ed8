package swarm

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

const reportVersion = 1

// A Report is the result of a run, or of some of its parts.
type Report struct {
	Version       int       `json:"version"`
	Workload      string    `json:"workload"`
	Load          float64   `json:"load"`
	Scope         string    `json:"scope"`
	Start         time.Time `json:"start"` // of the warm-up
	WarmupSeconds int       `json:"warmup_seconds"`
	Seconds       int       `json:"seconds"` // measured
	Parts         []int     `json:"parts"`
	OfParts       int       `json:"of_parts"`

	Total                    Summary `json:"total"`
	Servers                  Usage   `json:"servers"` // zero if they are not on this machine
	Swarm                    Usage   `json:"swarm"`
	ServerCPUMicrosPerAccept float64 `json:"server_cpu_us_per_accept"`
	Check                    *Check  `json:"check,omitempty"`

	Groups map[string]*GroupReport `json:"groups"`
}

// A Check is what the checker made of a run's history, warm-up included.
type Check struct {
	Requests    int `json:"requests"`
	Violations  int `json:"violations"`
	Rejections  int `json:"rejections"`
	Needless    int `json:"needless"`
	NotYourTurn int `json:"not_your_turn"` // of the needless ones
	BySelf      int `json:"by_self"`       // of those too: by a parallel commit of the same session
	// Excused is as in check.Report.
	Excused map[string]int `json:"excused,omitempty"`
}

// A GroupReport is one group's part of a Report.
type GroupReport struct {
	Summary  Summary     `json:"summary"`
	Timeline []Second    `json:"timeline"` // warm-up included
	Team     *TeamReport `json:"team,omitempty"`

	// What was counted. All else is worked out from it.
	Agents           int           `json:"agents"`
	OfferedPerSecond float64       `json:"offered_per_second"`
	WritersByAccepts map[int]int64 `json:"writers_by_accepts,omitempty"`
	Tallies          []Tally       `json:"tallies"`
}

// A TeamReport says how much a team got done. Its minutes are the team's own, which pass Load times as fast as the clock's.
type TeamReport struct {
	Minutes        float64 `json:"minutes"`
	Tasks          int64   `json:"tasks"`
	TasksPerMinute float64 `json:"tasks_per_minute"`
	CallsPerTask   float64 `json:"model_calls_per_task"`
	// Unsound counts the accepts that rested on a changed passage, warm-up included.
	Unsound int `json:"unsound_accepts"`
}

func (t *TeamReport) summarize(measured []Tally, load float64) {
	var sum Tally
	for i := range measured {
		sum.add(&measured[i])
	}
	t.Minutes, t.Tasks = float64(len(measured))*load/60, sum.Tasks
	t.TasksPerMinute, t.CallsPerTask = ratio(float64(sum.Tasks), t.Minutes), ratio(float64(sum.ModelCalls), float64(sum.Tasks))
}

// A Summary describes the measured seconds.
type Summary struct {
	Agents            int              `json:"agents"`
	OfferedPerSecond  float64          `json:"offered_per_second"` // attempts, by the paced groups' timetables
	ReadsPerSecond    float64          `json:"reads_per_second"`
	AttemptsPerSecond float64          `json:"attempts_per_second"`
	AcceptsPerSecond  float64          `json:"accepts_per_second"`
	MBPerSecond       float64          `json:"mb_per_second"` // of bodies, both ways
	ConflictRate      float64          `json:"conflict_rate"`
	AttemptsPerAccept float64          `json:"attempts_per_accept"`
	Rejections        map[string]int64 `json:"rejections"`
	Errors            map[string]int64 `json:"errors"`
	Failed            int64            `json:"failed"`
	Read              Waits            `json:"read"`
	Commit            Waits            `json:"commit"`
	Task              Waits            `json:"task"` // from a task's first read to its accept
	LongestGapMillis  int64            `json:"longest_gap_ms"`
	Fairness          Fairness         `json:"fairness"`
}

// Waits are quantiles of how long something took.
type Waits struct {
	P50Millis  float64 `json:"p50_ms"`
	P99Millis  float64 `json:"p99_ms"`
	P999Millis float64 `json:"p99_9_ms"`
	MaxMillis  float64 `json:"max_ms"`
}

// Fairness says how evenly the writers shared the accepts.
type Fairness struct {
	Jain          float64 `json:"jain"` // 1 if all had as many, 1/n if one of n had all
	FewestAccepts int     `json:"fewest_accepts"`
	MostAccepts   int     `json:"most_accepts"`
	Starved       int64   `json:"starved"` // writers with no accept
}

// A Second is one point of a timeline.
type Second struct {
	Reads           int64   `json:"reads"`
	Attempts        int64   `json:"attempts"`
	Accepts         int64   `json:"accepts"`
	Errors          int64   `json:"errors"`
	ReadP99Millis   float64 `json:"read_p99_ms"`
	CommitP99Millis float64 `json:"commit_p99_ms"`
}

// ReadReport reads a report from its JSON file.
func ReadReport(path string) (*Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r Report
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	whole := r.Version == reportVersion && r.WarmupSeconds >= 0 && r.Seconds > 0 && len(r.Groups) > 0
	for _, g := range r.Groups {
		whole = whole && g != nil && len(g.Tallies) == r.WarmupSeconds+r.Seconds
	}
	if !whole {
		return nil, fmt.Errorf("%s is not a swarm report of version %d", path, reportVersion)
	}
	return &r, nil
}

// Merge returns the report of a run, given the files of its parts' reports.
func Merge(paths ...string) (*Report, error) {
	var sum *Report
	for _, path := range paths {
		r, err := ReadReport(path)
		if err != nil {
			return nil, err
		}
		if sum == nil {
			sum = r
		} else if err := sum.add(r); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if sum == nil {
		return nil, errors.New("no reports to merge")
	}
	slices.Sort(sum.Parts)
	sum.summarize()
	return sum, nil
}

func (r *Report) add(part *Report) error {
	switch {
	case part.Workload != r.Workload || part.Load != r.Load || part.OfParts != r.OfParts ||
		part.WarmupSeconds != r.WarmupSeconds || part.Seconds != r.Seconds ||
		!slices.Equal(sortedKeys(part.Groups), sortedKeys(r.Groups)):
		return errors.New("its workload, length or number of parts differs")
	case part.Start.Sub(r.Start).Abs() > time.Second:
		return errors.New("it started at another time; give all parts the same --start-at")
	case slices.ContainsFunc(part.Parts, func(i int) bool { return slices.Contains(r.Parts, i) }):
		return errors.New("it repeats a part")
	}
	r.Parts, r.Check = append(r.Parts, part.Parts...), nil
	if part.Servers.CPUSeconds > r.Servers.CPUSeconds { // parts on the servers' machine all meter the same processes
		r.Servers = part.Servers
	}
	r.Swarm.CPUSeconds += part.Swarm.CPUSeconds
	r.Swarm.RSSBytes += part.Swarm.RSSBytes
	r.Swarm.LargestRSSBytes = max(r.Swarm.LargestRSSBytes, part.Swarm.LargestRSSBytes)
	for name, g := range r.Groups {
		g.add(part.Groups[name])
	}
	return nil
}

func (g *GroupReport) add(other *GroupReport) {
	g.Agents += other.Agents
	g.OfferedPerSecond += other.OfferedPerSecond
	addCounts(&g.WritersByAccepts, other.WritersByAccepts)
	for i := range g.Tallies {
		g.Tallies[i].add(&other.Tallies[i])
	}
}

// summarize works out all figures from the counts.
func (r *Report) summarize() {
	all := &GroupReport{Tallies: make([]Tally, r.WarmupSeconds+r.Seconds)}
	for _, g := range r.Groups {
		all.add(g)
		g.Summary, g.Timeline = g.summary(r.WarmupSeconds), nil
		if g.Team != nil {
			g.Team.summarize(g.Tallies[r.WarmupSeconds:], r.Load)
		}
		for i := range g.Tallies {
			g.Timeline = append(g.Timeline, g.Tallies[i].second())
		}
	}
	r.Total = all.summary(r.WarmupSeconds)
	r.ServerCPUMicrosPerAccept = ratio(r.Servers.CPUSeconds*1e6, r.Total.AcceptsPerSecond*float64(r.Seconds))
}

// Between summarizes the group's seconds from one up to another, counted from the start of the warm-up.
func (g *GroupReport) Between(from, to int) Summary {
	part := GroupReport{Agents: g.Agents, OfferedPerSecond: g.OfferedPerSecond, Tallies: g.Tallies[:to]}
	s := part.summary(from)
	s.LongestGapMillis = longestGap(g.Tallies[from:to]).Milliseconds()
	return s
}

func (g *GroupReport) summary(warmupSeconds int) Summary {
	var sum Tally
	measured := g.Tallies[warmupSeconds:]
	for i := range measured {
		sum.add(&measured[i])
	}
	seconds, attempts := float64(len(measured)), float64(sum.Attempts)
	s := Summary{
		Agents: g.Agents, OfferedPerSecond: g.OfferedPerSecond,
		ReadsPerSecond: float64(sum.Reads) / seconds, AttemptsPerSecond: attempts / seconds,
		AcceptsPerSecond: float64(sum.Accepts) / seconds, MBPerSecond: float64(sum.Bytes) / 1e6 / seconds,
		ConflictRate: ratio(float64(total(sum.Rejections)), attempts), AttemptsPerAccept: ratio(attempts, float64(sum.Accepts)),
		Rejections: sum.Rejections, Errors: sum.Errors, Failed: sum.Failed,
		Read: sum.ReadWaits.waits(), Commit: sum.CommitWaits.waits(), Task: sum.TaskWaits.waits(),
	}
	if len(g.WritersByAccepts) > 0 {
		s.LongestGapMillis, s.Fairness = longestGap(measured).Milliseconds(), fairness(g.WritersByAccepts)
	}
	return s
}

func (t *Tally) second() Second {
	return Second{
		Reads: t.Reads, Attempts: t.Attempts, Accepts: t.Accepts, Errors: total(t.Errors),
		ReadP99Millis: t.ReadWaits.quantileMillis(0.99), CommitP99Millis: t.CommitWaits.quantileMillis(0.99),
	}
}

func (h Histogram) waits() Waits {
	return Waits{h.quantileMillis(0.5), h.quantileMillis(0.99), h.quantileMillis(0.999), h.quantileMillis(1)}
}

// longestGap returns the longest time without an accept, to within one slot.
func longestGap(seconds []Tally) time.Duration {
	gap, longest := 0, 0
	for i := range len(seconds) * slotsPerSecond {
		gap++
		if longest = max(longest, gap); seconds[i/slotsPerSecond].acceptedIn(i % slotsPerSecond) {
			gap = 0
		}
	}
	return time.Duration(longest) * slot
}

func fairness(writersByAccepts map[int]int64) Fairness {
	f := Fairness{FewestAccepts: math.MaxInt, Starved: writersByAccepts[0]}
	var sum, squares float64
	for accepts, writers := range writersByAccepts {
		f.FewestAccepts, f.MostAccepts = min(f.FewestAccepts, accepts), max(f.MostAccepts, accepts)
		sum += float64(accepts) * float64(writers)
		squares += float64(accepts) * float64(accepts) * float64(writers)
	}
	f.Jain = ratio(sum*sum, float64(total(writersByAccepts))*squares)
	return f
}

// ratio is a/b, or 0 where that has no value: JSON holds no infinity.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
