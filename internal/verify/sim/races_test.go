package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	whichRaces = flag.String("races", "", "a `pattern` for the names of the recorded races to play, in place of the usual ones")
	schedules  = flag.Uint64("schedules", 1, "how many schedules to play each race in")
	firstSeed  = flag.Uint64("first-schedule", 1, "the first of those")
	recordTo   = flag.String("record", "", "play the races named after the flags, and add their verdicts to this `file`")
	showLogs   = flag.Bool("show", false, "print each race's requests and log")
)

const recordedRaces = "testdata/races.txt"

// sentSooner has the races that no longer compare. A sibling's commit has become quicker, so all that follows it
// happens sooner, while the first node is still paused; see journal/races.md.
var sentSooner = []string{"late/1", "late/55", "stalls/48", "stalls/78"}

// A record is what came of a race in some schedules. See world/races.go, and README.md for its form.
type record struct {
	name, story string // the second is a checksum
	schedules   int
	// racers has two characters for each agent: the verdict on its commit, and the attempts that it then took to get through.
	racers []string
}

// usualSchedules is how often a race must have had the same verdicts to be played by default. Each build has other schedules.
const usualSchedules = 16

func (r *record) isUsual() bool {
	return r.schedules >= usualSchedules && !strings.ContainsAny(strings.Join(r.racers, ""), "?456") // so many attempts come by chance too
}

func (r *record) String() string {
	return fmt.Sprint(r.name, " ", r.schedules, " ", r.story, " ", strings.Join(r.racers, " "))
}

// add takes in more schedules. A verdict that was an accept in only some becomes a question mark, and the most attempts stay.
func (r *record) add(other *record) {
	if r.schedules += other.schedules; r.racers == nil {
		r.story, r.racers = other.story, slices.Clone(other.racers)
	}
	for i, now := range other.racers {
		verdict, attempts := r.racers[i][0], max(r.racers[i][1], now[1])
		switch both := r.racers[i][:1] + now[:1]; {
		case verdict == now[0]:
		case strings.ContainsAny(both, "A?"):
			verdict = '?'
		default:
			verdict = 'r'
		}
		if r.racers[i][1] == '-' || now[1] == '-' {
			attempts = '-'
		}
		r.racers[i] = string([]byte{verdict, attempts})
	}
}

func readRecords(t *testing.T, path string) (records []*record) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		r := new(record)
		if _, err := fmt.Sscan(line, &r.name, &r.schedules, &r.story); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		r.racers, records = strings.Fields(line)[3:], append(records, r)
	}
	return records
}

// buildAsShipped builds package world without markers, and with the product's own thresholds.
func buildAsShipped(t *testing.T) (binary string) {
	if testing.Short() {
		t.Skip("it builds the simulation")
	}
	binary, err := newSources(t.Context()).compile(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// playRaces plays each race in each schedule, and calls see for one at a time.
func playRaces(t *testing.T, records []*record, see func(recorded, played *record, schedule uint64, log string)) {
	binary := buildAsShipped(t)
	var runs sync.WaitGroup
	var mu sync.Mutex
	c, cores := &campaign{trace: *showLogs}, make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, recorded := range records {
		for schedule := *firstSeed; schedule < *firstSeed+*schedules; schedule++ {
			cores <- struct{}{}
			runs.Go(func() {
				r := c.runSeed(t.Context(), binary, schedule, "-race="+recorded.name)
				<-cores
				mu.Lock()
				defer mu.Unlock()
				if *showLogs {
					t.Logf("%s", r.log)
				}
				_, verdicts, ended := strings.Cut(string(r.log), "\nverdicts: ")
				if r.failure != "" || !ended {
					t.Errorf("%s, schedule %d: %s", recorded.name, schedule, r.failure)
					return
				}
				fields := strings.Fields(verdicts)
				see(recorded, &record{recorded.name, fields[0], 1, fields[1:]}, schedule, string(r.log))
			})
		}
	}
	runs.Wait()
}

func TestRacesThatWereRejectedStillAre(t *testing.T) {
	// Replaced reads may cost an honest agent two attempts.
	const promisedAttempts = '3'
	pattern := regexp.MustCompile("^(" + *whichRaces + ")$")
	records := slices.DeleteFunc(readRecords(t, recordedRaces), func(r *record) bool {
		return !pattern.MatchString(r.name) && (*whichRaces != "" || !r.isUsual())
	})
	changes := map[string]int{}
	playRaces(t, records, func(recorded, played *record, schedule uint64, log string) {
		_, story, _ := strings.Cut(log, "\nstory: ")
		if story, _, _ = strings.Cut(story, "\n"); played.story != recorded.story {
			t.Errorf("%s is no longer the race that was recorded: %s", recorded.name, story)
			return
		}
		var wrongs []string
		for i, now := range played.racers {
			was := recorded.racers[i]
			if changes[was[:1]+" to "+now[:1]]++; was[0] == 'r' && now[0] == 'A' && !slices.Contains(sentSooner, recorded.name) {
				wrongs = append(wrongs, fmt.Sprintf("racer%d is accepted", i))
			}
			if was[1] != '-' && (now[1] == '-' || now[1] > max(was[1], promisedAttempts)) {
				wrongs = append(wrongs, fmt.Sprintf("racer%d reads again, and its attempts are %c, and were %c", i, now[1], was[1]))
			}
		}
		if wrongs != nil {
			t.Errorf("%s, schedule %d: %s\n%s", recorded.name, schedule, strings.Join(wrongs, "; "), story)
		}
	})
	t.Logf("%d races; verdicts: %v", len(records), changes)
	if changes["r to r"] <= 9*changes["r to -"] && *whichRaces == "" {
		t.Error("too few commits get a verdict for the races to show anything")
	}
}

func TestRecordRaces(t *testing.T) {
	if *recordTo == "" {
		t.Skip("it needs -record")
	}
	records := readRecords(t, *recordTo)
	var wanted []*record
	for _, name := range flag.Args() {
		i := slices.IndexFunc(records, func(r *record) bool { return r.name == name })
		if i < 0 {
			i, records = len(records), append(records, &record{name: name})
		}
		wanted = append(wanted, records[i])
	}
	playRaces(t, wanted, func(recorded, played *record, _ uint64, _ string) {
		if recorded.racers != nil && recorded.story != played.story {
			t.Errorf("%s is not the same race in every schedule", recorded.name)
			return
		}
		recorded.add(played)
	})
	var text []byte
	for _, r := range records {
		if r.schedules > 0 {
			text = fmt.Appendln(text, r)
		}
	}
	if err := os.WriteFile(*recordTo, text, 0o600); err != nil {
		t.Error(err)
	}
}
