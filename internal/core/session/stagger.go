package session

import "readgate"

// Stagger returns a session's own factor for the interval of a costly chore. The factors are spread evenly from 0.5 to 1.5.
//
// Sessions that began together grow alike. With one interval they would all be due at once, and again after each further interval.
// A spread as wide as the mean interval makes even their first chores no more frequent than in the long run.
func Stagger(session readgate.ID) float64 { return 0.5 + float64(session[len(session)-1])/256 }
