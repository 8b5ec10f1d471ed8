package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// compareTurns has the same agents work by themselves and beside each kind of searcher, three times in turn.
func compareTurns() {
	needles := min(50, (*shards+needleEvery-1)/needleEvery)
	grep := func() { search(newSession(), run+"/", "regex=TODO|FIXME", false, needles) }
	var searchers []string
	for i := range *sessions {
		searchers = append(searchers, newSession())
		for n := range *searches {
			search(searchers[i], run+"/", fmt.Sprint("text=Porto", n), false, 0)
		}
	}
	note := func(session string) {
		send(session+"/v1/commits", object{"writes": []any{object{"shard": fmt.Sprint(run, "/notes/", rand.Uint64()), "content": "note"}}})
	}
	commit := func() { note(searchers[rand.IntN(len(searchers))]) }
	race := func() {
		var all sync.WaitGroup
		for _, session := range searchers {
			all.Go(func() { note(session) })
		}
		all.Wait()
	}
	edits := make([]int, *agents)
	for range 3 {
		for _, turn := range []struct {
			name  string
			every time.Duration
			do    func()
		}{
			{"alone", time.Second, func() {}}, {"2 large searches a second", time.Second / 2, grep},
			{"5 searchers' commits a second", time.Second / 5, commit}, {"50 searchers' commits a second", time.Second / 50, commit},
			{"all searchers commit at once", *duration, race},
		} {
			reads, commits := make([]waits, *agents), make([]waits, *agents)
			var own waits
			var all sync.WaitGroup
			all.Go(func() { paced(turn.every, func() { own.time(turn.do) }) })
			for i := range *agents {
				session := newSession()
				all.Go(func() {
					paced(time.Second/10, func() {
						edit := object{"old": fmt.Sprintln("edit", edits[i]), "new": fmt.Sprintln("edit", edits[i]+1)}
						reads[i].time(func() { send(session+"/v1/shards/"+nameOf(i), nil) })
						commits[i].time(func() {
							send(session+"/v1/commits", object{"writes": []any{object{"shard": nameOf(i), "edits": []any{edit}}}})
						})
						edits[i]++
					})
				})
			}
			all.Wait()
			r, c := slices.Concat(reads...), slices.Concat(commits...)
			fmt.Printf("%-31s %.0f commits/s; p50 and p99 of reads %v %v, of commits %v %v; the searcher's median %v, worst %v\n",
				turn.name, float64(len(c))/duration.Seconds(), r.at(0.5), r.at(0.99), c.at(0.5), c.at(0.99), own.at(0.5), own.at(1))
		}
	}
}

// paced calls do at an interval, for one turn.
func paced(every time.Duration, do func()) {
	end := time.Now().Add(*duration)
	for next := time.Now().Add(rand.N(every)); next.Before(end) && time.Now().Before(end); next = next.Add(every) {
		time.Sleep(time.Until(next))
		do()
	}
}
