package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/base/wait"
	"readgate/internal/storage/objects"
)

// A probe is an agent that creates one shard after the other, and watches for each in the backup.
type probe struct{ commits []probed }

type probed struct {
	position       uint64
	sent, answered time.Time
}

func probeShard(i int) string { return fmt.Sprint("probe/", i) }

// run prints the lag: the time from a commit's answer until the place lists a segment that has it.
func (p *probe) run(ctx context.Context, url, place string, duration time.Duration) error {
	store, err := objects.At(place)
	if err != nil {
		return err
	}
	const every = 50 * time.Millisecond
	made := make(chan probed, duration/every+1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(made)
		for began := time.Now(); time.Since(began) < duration && wait.For(ctx, every); {
			sent, shard := time.Now(), probeShard(len(p.commits))
			got, err := agent{url, "probe"}.want(ctx, http.StatusOK, http.MethodPut, shard, "made", shard)
			if err != nil {
				return err
			}
			p.commits = append(p.commits, probed{got.version, sent, time.Now()})
			made <- p.commits[len(p.commits)-1]
		}
		return ctx.Err()
	})
	var lags []time.Duration
	group.Go(func() error {
		var last string // a segment's name starts with its last position
		for commit := range made {
			for last < fmt.Sprintf("%016d", commit.position) && wait.For(ctx, every) {
				for o, err := range store.List(ctx, "segments", last) {
					if last = path.Base(o.Name); err != nil {
						return err
					}
				}
			}
			lags = append(lags, time.Since(commit.answered))
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	slices.Sort(lags)
	fmt.Printf("lag of %d commits: median %.2f s, p99 %.2f s, most %.2f s\n", len(lags), lags[len(lags)/2].Seconds(), lags[len(lags)*99/100].Seconds(), lags[len(lags)-1].Seconds())
	return nil
}

type agent struct{ url, session string }

type answer struct {
	status  int
	body    string
	version uint64
}

// do sends a request again for as long as the cluster asks for that.
func (a agent) do(ctx context.Context, method, shard, body, key string) (got answer, _ error) {
	for {
		request, err := http.NewRequestWithContext(ctx, method, a.url+"/s/"+a.session+"/v1/shards/"+shard, strings.NewReader(body))
		if err != nil {
			return got, err
		}
		if key != "" {
			request.Header.Set("Idempotency-Key", key)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return got, err
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		got.status, got.body = response.StatusCode, string(text)
		got.version, _ = strconv.ParseUint(response.Header.Get("Shard-Version"), 10, 64)
		if got.status != http.StatusTooManyRequests && got.status != http.StatusServiceUnavailable || !wait.For(ctx, 100*time.Millisecond) {
			return got, err
		}
	}
}

func (a agent) want(ctx context.Context, status int, method, shard, body, key string) (answer, error) {
	got, err := a.do(ctx, method, shard, body, key)
	if err == nil && got.status != status {
		err = fmt.Errorf("%s %s as %s got %d, not %d: %.200s", method, shard, a.session, got.status, status, got.body)
	}
	return got, err
}
