package swarm

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

// The promised times with a server down, for the agents on the other nodes.
const (
	PromisedReadP99Millis   = 100
	PromisedCommitP99Millis = 250
	promisedGapMillis       = 700
	promisedWaitMillis      = 4000
	// MinOfferedShare is the share of its timetable that a run must keep.
	MinOfferedShare = 0.97
)

// A timelineSecond is one line of a timeline: what one part counted in one second.
type timelineSecond struct {
	Start   time.Time          `json:"start"`  // of the measured time
	Second  int                `json:"second"` // since then, so negative in the warm-up
	Part    int                `json:"part"`
	Offered float64            `json:"offered"`
	Groups  map[string][]Tally `json:"groups"` // by the node to which each request went first
}

// A nodeLedger holds a group's tallies for one node until they are in the timeline.
type nodeLedger struct {
	mu      sync.Mutex
	seconds map[int]*Tally
}

func (l *nodeLedger) note(at time.Duration, change func(*Tally)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	second := int(at / time.Second)
	if l.seconds[second] == nil {
		l.seconds[second] = &Tally{}
	}
	change(l.seconds[second])
}

// take removes the tallies up to a second, and returns their sum.
func (l *nodeLedger) take(upTo int) (sum Tally) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for second, t := range l.seconds {
		if second <= upTo {
			sum.add(t)
			delete(l.seconds, second)
		}
	}
	sum.ReadWaits, sum.CommitWaits = sum.ReadWaits.coarse(), sum.CommitWaits.coarse()
	return sum
}

// coarse rounds all waits but the longest up to steps of 12%, which makes a timeline a third as large.
// The promised p99s are steps, so no wait passes one by being rounded.
func (h Histogram) coarse() (rounded Histogram) {
	const readLimit, step = 581, (627 - 581) / 8.0 // the last buckets within 100 and 250 ms
	longest := 0
	for bucket := range h {
		longest = max(longest, bucket)
	}
	for bucket, count := range h {
		increase(&rounded, min(readLimit+int(math.Floor(step*math.Ceil(float64(bucket-readLimit)/step))), longest), count)
	}
	return rounded
}

// writeSecond adds a line to the timeline, with all that was counted up to the end of a second of the run.
func (s *Swarm) writeSecond(groups map[*group][]*agent, second, upTo int) {
	if s.Timeline == nil || s.timelineErr != nil {
		return
	}
	w := s.Workload
	line := timelineSecond{Start: s.start.Add(w.Warmup).Round(0), Second: second - int(w.Warmup/time.Second), Part: s.Part, Groups: map[string][]Tally{}}
	for g, agents := range groups {
		line.Offered += g.offered(len(agents), w.Load)
		for _, l := range g.byNode {
			line.Groups[g.name] = append(line.Groups[g.name], l.take(upTo))
		}
	}
	s.timelineErr = json.NewEncoder(s.Timeline).Encode(line)
}

// A Review holds a run to the promised times, window by window. The waits are those of one group on some
// nodes. The attempts and the gaps in accepts are everybody's.
type Review struct {
	Group         string // or empty for all
	ExceptNodes   []int
	ExceptSeconds []int // whose waits are left out, such as that of an election; its gap counts
	WindowSeconds int

	start   time.Time
	seconds []reviewedSecond
}

type reviewedSecond struct {
	parts   []int
	offered float64
	all     Tally   // without waits
	nodes   []Tally // of the group
}

// Add takes in the timeline of one part, which may still be growing.
func (r *Review) Add(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); ; {
		var line timelineSecond
		if err = lines.Decode(&line); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err == nil {
			err = r.addSecond(&line)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
}

func (r *Review) addSecond(line *timelineSecond) error {
	if r.start.IsZero() {
		r.start = line.Start
	}
	switch {
	case line.Start.IsZero() || line.Second > len(r.seconds):
		return errors.New("it is not a swarm's whole timeline")
	case line.Start.Sub(r.start).Abs() > time.Second:
		return errors.New("it started at another time; give all parts the same --start-at")
	case r.Group != "" && line.Groups[r.Group] == nil:
		return fmt.Errorf("it has no group %s, only %v", r.Group, sortedKeys(line.Groups))
	case line.Second < 0:
		return nil
	case line.Second == len(r.seconds):
		r.seconds = append(r.seconds, reviewedSecond{})
	}
	s := &r.seconds[line.Second]
	if slices.Contains(s.parts, line.Part) {
		return errors.New("it repeats a part")
	}
	s.parts, s.offered = append(s.parts, line.Part), s.offered+line.Offered
	for name, nodes := range line.Groups {
		s.nodes = append(s.nodes, make([]Tally, max(len(nodes)-len(s.nodes), 0))...)
		for node := range nodes {
			if s.all.addProgress(&nodes[node]); r.Group == "" || r.Group == name {
				s.nodes[node].add(&nodes[node])
			}
		}
	}
	return nil
}

// WriteText prints a line for each window, one for the whole run, and one for each node. It returns an error if a limit was missed.
func (r *Review) WriteText(w io.Writer) error {
	if len(r.seconds) == 0 || r.WindowSeconds < 1 {
		return errors.New("no second has been measured, or a window is under a second")
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "seconds\tattempts/s\toffered\taccepts/s\tMB/s\tgap ms\tread p50\tp99\tcommit p50\tp99\tlongest\terrors\tgiven up\t\t")
	row := func(label string, from, to int, counts func(node int) bool) (kept bool, share float64) {
		all, chosen, offered := r.between(from, to, counts)
		longest := max(chosen.Read.MaxMillis, chosen.Commit.MaxMillis)
		kept = chosen.Read.P99Millis <= PromisedReadP99Millis && chosen.Commit.P99Millis <= PromisedCommitP99Millis &&
			longest <= promisedWaitMillis && all.LongestGapMillis <= promisedGapMillis && chosen.Failed == 0
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%d\t%d\t%s\t\n", label,
			all.AttemptsPerSecond, offered, all.AcceptsPerSecond, all.MBPerSecond, all.LongestGapMillis,
			chosen.Read.P50Millis, chosen.Read.P99Millis, chosen.Commit.P50Millis, chosen.Commit.P99Millis, longest,
			total(chosen.Errors), chosen.Failed, map[bool]string{false: "MISS"}[kept])
		return kept, ratio(all.AttemptsPerSecond, offered)
	}
	others := func(node int) bool { return !slices.Contains(r.ExceptNodes, node) }
	windows, missed := 0, 0
	for from := 0; from < len(r.seconds); from += r.WindowSeconds {
		to := min(from+r.WindowSeconds, len(r.seconds))
		if kept, _ := row(fmt.Sprint(from, "-", to), from, to, others); !kept {
			missed++
		}
		windows++
	}
	_, share := row("all", 0, len(r.seconds), others)
	for node := range r.seconds[0].nodes {
		row(fmt.Sprint("node ", node), 0, len(r.seconds), func(n int) bool { return n == node })
	}
	if err := table.Flush(); err != nil || missed == 0 && (share == 0 || share >= MinOfferedShare) {
		return err
	}
	return fmt.Errorf("%d of %d windows missed a promised time, and %.1f%% of the offered attempts were made", missed, windows, 100*share)
}

// between summarizes some seconds: the progress of all agents, and the waits of the chosen ones.
func (r *Review) between(from, to int, counts func(node int) bool) (all, chosen Summary, offered float64) {
	// A gap that began in the second before belongs to this window too.
	var everybody, some GroupReport
	for second := max(from-1, 0); second < to; second++ {
		s := &r.seconds[second]
		if everybody.Tallies = append(everybody.Tallies, s.all); second < from {
			continue
		}
		offered += s.offered / float64(to-from)
		var sum Tally
		for node := range s.nodes {
			if counts(node) && !slices.Contains(r.ExceptSeconds, second) {
				sum.add(&s.nodes[node])
			}
		}
		some.Tallies = append(some.Tallies, sum)
	}
	all = everybody.summary(len(everybody.Tallies) - (to - from))
	all.LongestGapMillis = longestGap(everybody.Tallies).Milliseconds()
	return all, some.summary(0), offered
}
