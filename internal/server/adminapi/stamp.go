package adminapi

import (
	"fmt"
	"net/http"
	"time"

	"readgate"
)

// A request's age lacks the time for which the network or a proxy has held it, and no node can see that time. So a command's first
// change is only answered with a stamp, which says what the clocks showed. The command sends it again, with that stamp and
// with its own age when the stamp came. That dates it, however long either request is held, and whichever node it reaches.
//
// A stamp has the clock of the node that gave it, which is exact, and for the other nodes that of the leader.
// A node that can read neither, as after an election, gives a new one.

// CommandStampHeader has a stamp in an answer. In a request it has NoStamp, or what Stamped returns. A request without it needs none.
const CommandStampHeader = "Command-Stamp"

// NoStamp is the CommandStampHeader of a command that has been given none.
const NoStamp = "none"

// Stamped returns the CommandStampHeader of a command that had an age when it was given a stamp.
func Stamped(stamp string, age time.Duration) string { return fmt.Sprintf("%d %s", age, stamp) }

var errUnstamped = &readgate.Refusal{
	Code:   readgate.PreconditionFailed,
	Detail: "The command could not be dated, and nothing was done: run it again, and see that any proxy passes " + CommandStampHeader + " on, both ways.",
}

// stamp returns one for the present. The leader must have answered a moment ago, or its clock is known only roughly.
func (s *Router) stamp() string {
	now := time.Now()
	term, logTime, _ := s.LogTime(now)
	return fmt.Sprintf("%s %d %d %d", s.clockName, now.Sub(s.started), term, logTime)
}

// earliestBy returns a time before which a stamped command had not begun, unless the stamp has no clock that the node can read.
func (s *Router) earliestBy(stamped string) (_ time.Time, readable bool) {
	var (
		age, own, logTime time.Duration
		clockName         string
		term              uint64
	)
	if _, err := fmt.Sscanf(stamped, "%d %s %d %d %d", &age, &clockName, &own, &term, &logTime); err != nil {
		return time.Time{}, false
	}
	if clockName == s.clockName {
		return s.started.Add(own - age), true
	}
	now := time.Now()
	current, _, latest := s.LogTime(now)
	return now.Add(logTime - age - latest), term != 0 && term == current
}

// dateByStamp dates a request's command by its stamp, or refuses the request with a new one. The leader must have been reached.
func (s *Router) dateByStamp(r *http.Request) error {
	a, stamped := arrivalOf(r), r.Header.Get(CommandStampHeader)
	if stamped == "" {
		return nil
	}
	earliest, readable := s.earliestBy(stamped)
	if !readable {
		a.newStamp = s.stamp()
		Routine(r)
		return errUnstamped
	}
	if earliest.Before(a.commandEarliest) {
		a.commandEarliest = earliest
	}
	// A stamp's date is early by the time that the stamp took to arrive, so a script's last command might seem to have overtaken
	// this one. The date by the age is therefore kept if it is late by less than anyone waits before going on.
	if a.commandBegan.Sub(earliest) > maxPrompt {
		a.commandBegan = earliest
	}
	return nil
}
