package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/base/wait"
)

// changedEvery is the spacing of the shards that change while the sessions think.
const changedEvery = 50

// think compares sessions that come back among many with sessions that come back among few.
func (b *bench) think(ctx context.Context) error {
	returning := min(b.sessions, b.rate*int(b.duration.Seconds()))
	for round, count := range []int{returning, b.sessions} {
		name := func(i int) string { return fmt.Sprint("thinker-", round, "-", i) }
		began := time.Now()
		if err := each(ctx, count, func(i int) error { return b.readAll(name(i)) }); err != nil {
			return err
		}
		log.Printf("%d sessions made their reads at %.0f a second", count, float64(count*b.reads)/time.Since(began).Seconds())
		if err := each(ctx, (b.shards+changedEvery-1)/changedEvery, func(i int) error { return b.client.change(docName(i * changedEvery)) }); err != nil {
			return err
		}
		wait.For(ctx, 10*time.Second) // for which every one of them has now thought
		order := rand.Perm(count)[:returning]
		if err := b.comeBack(ctx, len(order), func(i int) string { return name(order[i]) }); err != nil {
			return err
		}
	}
	return nil
}

// comeBack has sessions read once more and commit, on a timetable. Each wait counts from when its request was due.
func (b *bench) comeBack(ctx context.Context, count int, name func(i int) string) error {
	before := make([]usage, len(b.cluster.Nodes))
	for node := range before {
		var err error
		if before[node], err = b.usageOf(ctx, node, false); err != nil {
			return err
		}
	}
	var reads, commits waits
	agents, running := errgroup.WithContext(ctx)
	began, refused := time.Now(), b.client.refused.Load()
	for i := 0; i < count && running.Err() == nil; i++ {
		session, due := name(i), began.Add(time.Duration(i)*time.Second/time.Duration(b.rate))
		time.Sleep(time.Until(due))
		agents.Go(func() error {
			want := http.StatusOK
			for step := range b.reads {
				if b.docOf(session, step)%changedEvery == 0 {
					want = http.StatusConflict
				}
			}
			if err := b.client.read(session, docName(b.docOf(session, b.reads))); err != nil {
				return err
			}
			read := time.Now()
			err := b.client.send(http.MethodPut, session, "notes/"+session, []byte("done"), want)
			reads.add(read.Sub(due))
			commits.add(time.Since(read))
			return err
		})
	}
	if err := agents.Wait(); err != nil {
		return err
	}
	log.Printf("  %d came back, and each got the right verdict: p50 / p99 / max read %v, commit %v, %d refusals", count, &reads, &commits, b.client.refused.Load()-refused)
	for node := range before {
		after, err := b.usageOf(ctx, node, false)
		if err != nil {
			return err
		}
		before[node].cpu = after.coresSince(before[node])
	}
	for node := range before {
		u, err := b.usageOf(ctx, node, true)
		if err != nil {
			return err
		}
		log.Printf("  node %d: %.2f cores, %.0f MiB resident, %.0f MiB of live heap", node, before[node].cpu, u.resident/(1<<20), u.inUse/(1<<20))
	}
	return nil
}
