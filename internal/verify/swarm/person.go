package swarm

import (
	"fmt"
	"net/http"
	"time"

	"readgate/internal/verify/history"
)

// meddle stands in for a person beside a team, who changes a decision or files a task about every
// 20 s. Each change is tried once, and none counts in the report.
func (a *agent) meddle(o *office) {
	defer a.close()
	for n := 0; a.pause(10*time.Second, 30*time.Second); n++ {
		a.newSession()
		filing, subject := n%3 == 2, o.pickDecision(a.rng)
		if filing {
			subject = passage{shard: o.board}
		}
		var text string
		r := getRequest(a.session, subject.shard)
		r.onContent = func(content []byte) { text = string(content) }
		if a.send(&r); r.op.Status != http.StatusOK {
			continue
		}
		w := decide(subject, text, fmt.Sprint("person", n))
		if filing {
			w = o.file("from a person")
		}
		r = changesRequest(a.session, a.newKey(), "", []history.Write{w}, false)
		if a.send(&r); r.op.Status == http.StatusOK {
			o.noteAccept(r.op.Position, nil, []passage{subject})
		}
	}
}
