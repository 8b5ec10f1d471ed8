package swarm

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"readgate/internal/verify/history"
)

// A chore is one request for each of many shards, before or after the agents run.
const (
	// Under scope session each write is checked against all the earlier ones of
	// its session, so a chore's sessions stay short.
	choreShardsPerSession = 4
	// Many workers let the servers batch, but many parts must not bury them.
	choreWorkersPerCore = 32
	choreWorkersInAll   = 4096
	choreGiveUp         = time.Minute
)

// Seed creates this part's share of the shards. Those that exist stay as they are.
func (s *Swarm) Seed() error {
	mine := func(sh shard) bool { return sh.number%s.Parts == s.Part }
	return s.chore("seed", mine, func(w *worker, sh shard) error {
		name := sh.name()
		w.text = s.corpus.appendText(w.text[:0], rand.New(rand.NewPCG(s.Workload.Seed, xxh3.HashString(name))), sh.bytes())
		r := postRequest(w.session, strconv.Itoa(w.requests), []history.Write{{Shard: name, After: history.Sum(w.text)}}, w.text)
		if w.send(&r); r.op.Status != http.StatusOK && r.op.Code != codeUnreadTarget && r.op.Code != codeStaleRead {
			return w.failure(&r)
		}
		return nil
	})
}

// ReadBack fetches every shard that this part's agents tried to write, so that
// the history shows the loss of a commit that no agent read again.
func (s *Swarm) ReadBack() error {
	for _, o := range s.offices {
		if err := o.readBack(s); err != nil {
			return err
		}
	}
	return s.chore("read-back", shard.wasWritten, func(w *worker, sh shard) error {
		r := getRequest(w.session, sh.name())
		if w.send(&r); !answered(&r.op) {
			return w.failure(&r)
		}
		return nil
	})
}

type worker struct {
	*client
	session  string
	requests int
	text     []byte
}

func (s *Swarm) chore(name string, wanted func(shard) bool, do func(*worker, shard) error) error {
	workers, ctx := errgroup.WithContext(context.Background())
	queue := make(chan shard, choreWorkersPerCore)
	for i := range min(choreWorkersPerCore*runtime.GOMAXPROCS(0), choreWorkersInAll/s.Parts+1) {
		workers.Go(func() error {
			w := &worker{client: s.choreClient(s.Part+i, choreGiveUp)}
			defer w.close()
			for sh := range queue {
				if w.requests%choreShardsPerSession == 0 {
					w.session = fmt.Sprintf("%s.%d.%s.%d", name, i, s.id, w.requests)
				}
				w.requests++
				if err := do(w, sh); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
			return nil
		})
	}
	count, done := 0, 0
	for range s.shards(wanted) {
		count++
	}
	began := time.Now()
	shown := began
	for sh := range s.shards(wanted) {
		select {
		case queue <- sh:
		case <-ctx.Done():
		}
		if ctx.Err() != nil || s.interrupted.Load() {
			break
		}
		if done++; done == count || time.Since(shown) >= time.Second {
			shown = time.Now()
			s.Progress(fmt.Sprintf("%s: %d of %d shards in %.1f s", name, done, count, shown.Sub(began).Seconds()))
		}
	}
	close(queue)
	err := workers.Wait()
	if s.interrupted.Load() {
		return errors.New(name + " was interrupted")
	}
	return err
}

func (s *Swarm) shards(wanted func(shard) bool) iter.Seq[shard] {
	return func(yield func(shard) bool) {
		for _, f := range s.folders {
			for number := range f.Shards {
				if sh := (shard{f, number}); wanted(sh) && !yield(sh) {
					return
				}
			}
		}
	}
}

func (s *Swarm) choreClient(home int, giveUp time.Duration) *client {
	return &client{Swarm: s, habits: &Group{Timeout: 10 * time.Second, GiveUp: giveUp}, home: home, onFailure: func(*request, string) {}}
}
