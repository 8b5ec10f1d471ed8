package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/verify/history"
	"readgate/internal/verify/swarm"
)

// The witnesses' shards, which the swarm leaves alone.
const moved, unmoved, absent = "soak/moved", "soak/unmoved", "soak/absent"

// Witnesses are sessions that last from the start of a run to its end, and whose
// answers are known beforehand. The checker cannot stand in for them, since it
// takes any 410 to be called for.
type witnesses struct {
	swarm *swarm.Swarm
	file  *os.File
	url   string

	// stale read a shard that then moved, and fresh one that never does. Both
	// keep from being pruned by reading a third.
	stale, fresh *swarm.Script
	began        time.Time
	stop         context.CancelFunc
	awake        sync.WaitGroup

	// Sleepers read once and fall idle.
	asleep, pruned []*swarm.Script
}

func openWitnesses(ctx context.Context, cluster swarm.Cluster, path string) (*witnesses, error) {
	workload, err := swarm.Load("peak", `prefix="soak/"`) // it is never run
	if err != nil {
		return nil, err
	}
	w := &witnesses{url: cluster.Nodes[0].URL, began: time.Now()}
	if w.file, err = os.Create(path); err != nil {
		return nil, err
	}
	// The swarm's process sets its clock by the same wall clock, a little later.
	config := swarm.Config{Workload: workload, Cluster: cluster, History: w.file, ClockUncertainty: time.Millisecond}
	if w.swarm, err = swarm.Open(ctx, config); err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	ctx, w.stop = context.WithCancel(ctx)
	w.stale, w.fresh = w.swarm.Script("stale"), w.swarm.Script("fresh")
	author := w.swarm.Script("author")
	for _, op := range []history.Op{
		author.Put("1", moved, "first"), author.Put("2", unmoved, "first"), w.earlyCommit(),
		w.stale.Get(moved), w.fresh.Get(unmoved),
		author.Get(moved), author.Put("3", moved, "second"),
	} {
		if answer(op) != "200" {
			return nil, errors.Join(fmt.Errorf("a witness failed: %v", op), w.close())
		}
	}
	w.awake.Go(func() {
		for wait.For(ctx, time.Second) {
			w.stale.Get(absent)
			w.fresh.Get(absent)
		}
	})
	return w, nil
}

func (w *witnesses) earlyCommit() history.Op { return w.fresh.Put("early", "soak/early", "once") }

// countPruned adds a sleeper, and returns how many of the earlier ones are pruned.
func (w *witnesses) countPruned(ctx context.Context) (n int, err error) {
	w.asleep = slices.DeleteFunc(w.asleep, func(sleeper *swarm.Script) bool {
		var session struct{ Pruned bool }
		// This is no read, so it does not wake the session.
		err = errors.Join(err, rig.GetJSON(ctx, w.url+"/s/"+sleeper.Session+"/v1/session", &session))
		if session.Pruned {
			w.pruned = append(w.pruned, sleeper)
		}
		return session.Pruned
	})
	sleeper := w.swarm.Script(fmt.Sprint("sleeper.", len(w.asleep)+len(w.pruned)))
	sleeper.Get(unmoved)
	w.asleep = append(w.asleep, sleeper)
	return len(w.pruned), err
}

// testify sends the witnesses' last requests.
func (w *witnesses) testify(f *findings) {
	w.stop()
	w.awake.Wait()
	age := time.Since(w.began).Round(time.Second)
	expect := func(op history.Op, want, what string) {
		f.add(answer(op) == want, "%s, %v later: %s, and must be %s", what, age, answer(op), want)
	}

	wrong := 0
	for _, sleeper := range w.pruned {
		before, read, after := sleeper.Put("1", unmoved, "blind"), sleeper.Get(unmoved), sleeper.Put("2", unmoved, "read again")
		if answer(before) != "session_pruned" || answer(read) != "200" || answer(after) != "session_pruned" {
			wrong++
			f.add(false, "a pruned session:\n%v\n%v\n%v", before, read, after)
		}
	}
	f.add(len(w.pruned) > 0 && wrong == 0, "%d of %d idle sessions were pruned; %d of those could read again, and got 410 before and after",
		len(w.pruned), len(w.pruned)+len(w.asleep), len(w.pruned)-wrong)
	expect(w.earlyCommit(), "key_expired", "a commit from the start, sent again")
	expect(w.stale.Put("late", "soak/late", "on a stale read"), "stale_read", "a commit on a read that went stale at the start")
	expect(w.fresh.Put("late", unmoved, "second"), "200", "a commit on a read from the start that is still current")
}

// answer returns an op's problem code, or else its status.
func answer(op history.Op) string { return cmp.Or(op.Code, strconv.Itoa(op.Status)) }

func (w *witnesses) close() error {
	w.stop()
	w.awake.Wait()
	return errors.Join(w.swarm.Close(), w.file.Close())
}
