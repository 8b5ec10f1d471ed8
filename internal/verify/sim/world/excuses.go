package world

import (
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

// excusedPrefix starts the name under which a run counts the answers that needed an excuse.
const excusedPrefix = "excused: "

// The simulation has these excuses beside the checker's. They are not in its total.
const (
	datedLate         = "a request was dated after its first packet"
	answeredEarly     = "a fetch helped before its last byte was written"
	datedByBrokenPost = "a call was dated by a post that broke off"
	restOfStream      = "a PUT was refused as the rest of a stream"
)

// excuse notes that the exchange's Op holds an excuse, and how to take that out.
func (x *exchange) excuse(name string, takeOut func(*history.Op)) {
	if x.without == nil {
		x.without = map[string]func(*history.Op){}
	}
	x.without[name] = takeOut
}

// countExcuses follows a check that has passed. It checks the history again without each excuse that the world has put into it.
func (w *world) countExcuses(report *check.Report, exchanges []*exchange) {
	for _, name := range check.Excuses() {
		w.reached[excusedPrefix+name] = report.Excused[name]
	}
	w.reached[excusedPrefix+restOfStream] += 0
	for _, name := range []string{datedLate, answeredEarly, datedByBrokenPost} {
		exact := make([]*exchange, len(exchanges))
		for i, x := range exchanges {
			if exact[i] = x; x.without[name] != nil {
				exact[i] = new(*x)
				exact[i].Op = new(*x.Op)
				x.without[name](exact[i].Op)
			}
		}
		ops := w.historyOf(exact, func(*exchange) bool { return false })
		w.reached[excusedPrefix+name] = 0
		for _, n := range check.Ops(w.header(), ops, w.checkOptions()).Found {
			w.reached[excusedPrefix+name] += n
		}
	}
}
