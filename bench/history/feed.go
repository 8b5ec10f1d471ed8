package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/goccy/go-json"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
)

const (
	// maxBehind is the target for the p99 of the time from a commit's answer until a consumer has it.
	maxBehind = 100 * time.Millisecond
	// failoverLasts is the time after the leader's death that is reported apart.
	failoverLasts = 3 * time.Second
)

// A feed is the consumers, and a witness that commits steadily and notes when each commit was answered.
type feed struct {
	*bench
	consumers []*consumer
	running   sync.WaitGroup

	stopWitness func()
	answered    map[uint64]time.Time // by position
	// last is set to the witness's last position once it has stopped. The consumers go on until there.
	last atomic.Uint64
}

type consumer struct {
	base string // what follows a node's URL
	node int
	next uint64
	err  error

	positions []uint64
	pages     []arrival
	// sinceOrdered counts all commits by the milliseconds from their time, which is when the leader ordered them.
	sinceOrdered [10_000]int
}

type arrival struct {
	through uint64
	at      time.Time
}

type page struct {
	Commits []struct {
		Position uint64
		Time     time.Time
	}
	Next uint64
}

func (b *bench) follow(ctx context.Context) (*feed, error) {
	var present page
	if err := rig.GetJSON(ctx, b.cluster.Nodes[0].URL+"/s/first/v1/changes?since=now", &present); err != nil {
		return nil, err
	}
	token, err := rig.Pinned(ctx, b.AgentCPUs, b.Program, "token", "issue", "indexer", "--read", "/", "--url", b.cluster.Nodes[0].URL).Output()
	if err != nil {
		return nil, fmt.Errorf("issuing a token: %w", err)
	}
	f := &feed{bench: b, answered: map[uint64]time.Time{}}
	for i := range b.consumers {
		c := &consumer{base: "/t/" + strings.TrimSpace(string(token)), node: i, next: present.Next}
		if b.sessions {
			c.base += fmt.Sprint("/s/consumer", i)
		}
		f.consumers = append(f.consumers, c)
		f.running.Go(func() { c.err = f.consume(ctx, c) })
	}
	witnessing, stop := context.WithCancel(ctx)
	f.stopWitness = stop
	f.running.Go(func() { f.witness(witnessing) })
	return f, nil
}

func (f *feed) url(node int) string { return f.cluster.Nodes[node%f.Nodes].URL }

func (f *feed) witness(ctx context.Context) {
	last := uint64(1)
	for i := 0; wait.For(ctx, 5*time.Millisecond); i++ {
		var accepted struct{ Position uint64 }
		status, text, _ := send(ctx, http.DefaultClient, http.MethodPut, fmt.Sprint(f.url(i), "/s/witness/v1/shards/witness/", i), "seen")
		if status == http.StatusOK && json.Unmarshal(text, &accepted) == nil {
			f.answered[accepted.Position], last = time.Now(), accepted.Position
		}
	}
	f.last.Store(last)
}

func (f *feed) consume(ctx context.Context, c *consumer) error {
	client := &http.Client{Transport: new(http.Transport), Timeout: 5 * time.Second}
	defer client.CloseIdleConnections()
	for last := f.last.Load(); (last == 0 || c.next < last) && ctx.Err() == nil; last = f.last.Load() {
		status, text, err := send(ctx, client, http.MethodGet, fmt.Sprint(f.url(c.node), c.base, "/v1/changes?wait&limit=10000&since=", c.next), "")
		switch {
		case err != nil, status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests:
			c.node++
		case status != http.StatusOK:
			return fmt.Errorf("a consumer was answered %s", text)
		default:
			if err := c.take(text); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (c *consumer) take(text []byte) error {
	var p page
	now := time.Now()
	if err := json.Unmarshal(text, &p); err != nil {
		return err
	}
	for _, commit := range p.Commits {
		if commit.Position <= c.next || commit.Position > p.Next {
			return fmt.Errorf("commit %d came after %d, on a page that ends at %d", commit.Position, c.next, p.Next)
		}
		c.next, c.positions = commit.Position, append(c.positions, commit.Position)
		c.sinceOrdered[min(max(0, int(now.Sub(commit.Time).Milliseconds())), len(c.sinceOrdered)-1)]++
	}
	c.next, c.pages = p.Next, append(c.pages, arrival{p.Next, now})
	return nil
}

// report stops the consumers, checks that all have had the same commits, and says how far they were behind.
func (f *feed) report(killed time.Time) error {
	f.stopWitness()
	if f.running.Wait(); len(f.consumers) == 0 {
		return nil
	}
	var all, inFailover []time.Duration
	for _, c := range f.consumers {
		end, _ := slices.BinarySearch(c.positions, f.last.Load()+1)
		if c.positions = c.positions[:end]; c.err != nil || !slices.Equal(c.positions, f.consumers[0].positions) {
			return errors.Join(errors.New("the consumers have not had the same commits"), c.err)
		}
		for position, answered := range f.answered {
			if _, had := slices.BinarySearch(c.positions, position); !had {
				return fmt.Errorf("commit %d was not in the feed", position)
			}
			page := c.pages[sort.Search(len(c.pages), func(i int) bool { return c.pages[i].through >= position })]
			behind := max(0, page.at.Sub(answered))
			if all = append(all, behind); page.at.After(killed) && answered.Before(killed.Add(failoverLasts)) {
				inFailover = append(inFailover, behind)
			}
		}
	}
	first := f.consumers[0]
	log.Printf("each of %d consumers had the same %d commits, the first in %d pages", len(f.consumers), len(first.positions), len(first.pages))
	log.Printf("from the leader's ordering of a commit: p50 %d ms, p99 %d ms, p99.9 %d ms, at most %d ms", f.sinceOrdered(0.5), f.sinceOrdered(0.99), f.sinceOrdered(0.999), f.sinceOrdered(1))
	return errors.Join(reportBehind("in all", all), reportBehind(fmt.Sprint("in the ", failoverLasts, " after the leader's death"), inFailover))
}

func (f *feed) sinceOrdered(quantile float64) (millis int) {
	var below []int
	total := 0
	for i := range len(f.consumers[0].sinceOrdered) {
		for _, c := range f.consumers {
			total += c.sinceOrdered[i]
		}
		below = append(below, total)
	}
	return sort.SearchInts(below, int(quantile*float64(total)))
}

func reportBehind(when string, behind []time.Duration) error {
	if len(behind) == 0 {
		return nil
	}
	slices.Sort(behind)
	p99 := behind[len(behind)*99/100]
	log.Printf("from the answer to a commit, %s: p50 %d ms, p99 %d ms, at most %d ms, of %d",
		when, behind[len(behind)/2].Milliseconds(), p99.Milliseconds(), behind[len(behind)-1].Milliseconds(), len(behind))
	if p99 >= maxBehind {
		return fmt.Errorf("%w: %s, the p99 must be under %v", errMissed, when, maxBehind)
	}
	return nil
}
