package world

import (
	"net/http"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// sleep plays an agent that reads on one node, and then thinks for so long that its session may be pruned.
// Once it has been told so it goes on at that node, whose copy of the session must not let it commit.
func (w *world) sleep() {
	home := &agent{client: client{world: w, via: pick(w.hosts...)}}
	home.forget()
	away := *home
	away.via = nil
	look := func() {
		for range 3 { // the node takes a copy of a session that it has served before
			home.fetch(home.shard())
			time.Sleep(spread(time.Millisecond, 50*time.Millisecond))
		}
	}
	commit := func(a *agent) history.Op {
		content := []byte(a.unique("line"))
		write := readgate.Write{Shard: a.shard(), Content: content}
		p := plan{session: a.session, key: pick("", a.unique("key")), writes: []readgate.Write{write}}
		p.expected = []history.Write{{Shard: write.Shard, After: a.contents.keep(content)}}
		a.contents.note(p)
		return a.commit(p)
	}
	look()
	for left := pick(spread(time.Second, 10*time.Second), spread(30*time.Second, 60*time.Second)); left > 0; left -= time.Second {
		if time.Sleep(time.Second); w.stopping {
			return
		}
	}
	if commit(&away).Status == http.StatusGone {
		look()
		commit(home)
	}
}
