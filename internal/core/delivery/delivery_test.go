package delivery

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/base/timing"
)

// facts are all that can befall an answer.
type facts struct {
	proof, recordFails bool
	age, after         time.Duration
	route              Route
	write              Write
	fate               Fate
}

// play takes each step that an answer's state names, and returns the states after the first.
func (f facts) play() (states []State) {
	var a Answer
	if f.proof {
		a.RequireProof()
	}
	for a.Begin(f.age, f.route); ; {
		switch states = append(states, a.State()); a.State() {
		case Overdue, Stalled:
			a.RecordedAgain(!f.recordFails)
		case Ready:
			a.Wrote(f.write)
		case Written:
			a.Announced()
		case Announced:
			a.Settled()
		case Unproved, Settled:
			a.End(f.fate, f.after)
		default:
			return states
		}
	}
}

func TestAnswersTakeTheirSteps(t *testing.T) {
	const idle = 2 * timing.DroppedWithin
	stands, dropped := []State{Ready, Written, Announced, Settled, Delivered}, []State{Ready, Written, Announced, Settled, TakenBack}
	late := func(states []State) []State { return append([]State{Overdue}, states...) }
	for name, c := range map[string]struct {
		facts
		want []State
	}{
		"plain":                  {facts{fate: Taken}, stands},
		"never heard of":         {facts{fate: Unknown}, stands},
		"late":                   {facts{age: 2 * timing.PromptAnswer}, late(stands)},
		"late, and no leader":    {facts{age: 2 * timing.PromptAnswer, recordFails: true}, []State{Overdue, Failed}},
		"broken":                 {facts{write: Broken}, []State{Ready, Failed}},
		"held up":                {facts{write: HeldUp}, []State{Ready, Stalled, Failed}},
		"dropped":                {facts{fate: Reset}, dropped},
		"reset when idle":        {facts{fate: Reset, after: idle}, stands},
		"lost, seen late":        {facts{fate: Lost, after: time.Hour}, dropped},
		"download dropped":       {facts{route: Route{Download: true}, fate: Reset, after: idle}, late(dropped)},
		"download, then idle":    {facts{route: Route{Download: true}, fate: Reset, after: time.Minute}, late(stands)},
		"reset by a proxy":       {facts{route: Route{Proxied: true}, fate: Reset}, stands},
		"lost before a proxy":    {facts{route: Route{Proxied: true}, fate: Lost}, dropped},
		"proved":                 {facts{proof: true, fate: Taken, after: time.Minute}, []State{Ready, Unproved, Written, Announced, Delivered}},
		"never proved":           {facts{proof: true, fate: Unknown}, []State{Ready, Unproved, Failed}},
		"reset in place of that": {facts{proof: true, fate: Reset, after: time.Minute}, []State{Ready, Unproved, TakenBack}},
		"lost in place of that":  {facts{proof: true, fate: Lost}, []State{Ready, Unproved, TakenBack}},
		"held up before proof":   {facts{proof: true, write: HeldUp, fate: Taken}, []State{Ready, Stalled, Failed}},
	} {
		if got := c.play(); !slices.Equal(got, c.want) {
			t.Errorf("%s: the states are %v, want %v", name, got, c.want)
		}
	}
}

func TestStepsOutOfOrderAreCaught(t *testing.T) {
	for name, step := range map[string]struct {
		take func(*Answer) State
		from []State
	}{
		"Withhold":      {(*Answer).Withhold, []State{Recorded}},
		"Begin":         {func(a *Answer) State { return a.Begin(0, Route{}) }, []State{Recorded}},
		"RecordedAgain": {func(a *Answer) State { return a.RecordedAgain(true) }, []State{Overdue, Stalled}},
		"Wrote":         {func(a *Answer) State { return a.Wrote(Whole) }, []State{Ready}},
		"Announced":     {(*Answer).Announced, []State{Written}},
		"Settled":       {(*Answer).Settled, []State{Announced}},
		"End":           {func(a *Answer) State { return a.End(Taken, 0) }, []State{Unproved, Settled}},
	} {
		for from := range TakenBack + 1 {
			func() {
				defer func() {
					if allowed := recover() == nil; allowed != slices.Contains(step.from, from) {
						t.Errorf("%s in state %d: allowed is %v", name, from, allowed)
					}
				}()
				step.take(&Answer{state: from})
			}()
		}
	}
}
