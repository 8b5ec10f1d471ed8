package swarm

import "testing"

func TestAnAcceptIsUnsoundOnlyIfItsPremiseChangedBetweenItsReadAndItself(t *testing.T) {
	o := newOffice("team/", Team{})
	decision, another := passage{"spec", "1"}, passage{"spec", "2"}
	o.noteAccept(5, []premise{{decision, 1}}, nil)
	o.noteAccept(10, []premise{{decision, 1}}, []passage{decision})
	o.noteAccept(11, []premise{{decision, 10}, {another, 1}}, nil)
	if got := o.countUnsound(); got != 0 {
		t.Errorf("%d of the sound accepts were counted", got)
	}
	o.noteAccept(12, []premise{{another, 1}, {decision, 9}}, nil)
	if got := o.countUnsound(); got != 1 {
		t.Errorf("got %d unsound accepts, want 1", got)
	}
}

func TestATeamIsReportedInItsOwnTime(t *testing.T) {
	var got TeamReport
	got.summarize([]Tally{{Tasks: 2, ModelCalls: 11}, {Tasks: 4, ModelCalls: 25}}, 60)
	if want := (TeamReport{Minutes: 2, Tasks: 6, TasksPerMinute: 3, CallsPerTask: 6}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
