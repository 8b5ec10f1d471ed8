package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// board is read by every watched session.
	board = "board"
	// dooms is the number of shards that are changed one by one.
	dooms = 100
	// otherRate is the commits a second that concern no launcher.
	otherRate = 200
)

// A launcher waits for its session to go stale.
type launcher struct {
	session string
	doomed  atomic.Pointer[time.Time] // when the first write of a shard that it has read was sent
}

// watch measures node 0 with and without launchers, and then how soon they are told.
func (b *bench) watch(ctx context.Context) error {
	launchers := make([]launcher, b.watchers)
	err := b.client.change(board)
	if err == nil {
		err = each(ctx, b.watchers, func(i int) error {
			launchers[i].session = fmt.Sprint("watched-", i)
			return errors.Join(b.readAll(launchers[i].session), b.client.read(launchers[i].session, board))
		})
	}
	if err != nil {
		return err
	}
	alone, aloneCores, err := b.whileOthersWork(ctx)
	if err != nil {
		return err
	}

	var told atomic.Pointer[waits]
	var ended atomic.Int64
	told.Store(new(waits))
	limited, cancel := context.WithTimeout(ctx, b.duration+2*time.Minute)
	defer cancel()
	waiting, running := errgroup.WithContext(limited)
	for i := range launchers {
		waiting.Go(func() error {
			err := b.awaitDoom(running, &launchers[i])
			if doomed := launchers[i].doomed.Load(); doomed != nil {
				told.Load().add(time.Since(*doomed))
			} else if err == nil {
				err = fmt.Errorf("%s was said to be stale, and is not", launchers[i].session)
			}
			ended.Add(1)
			return err
		})
		if i%10 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	waiting.Go(func() error {
		watched, cores, err := b.whileOthersWork(running)
		if err != nil {
			return err
		}
		log.Printf("%d launchers take %.3f cores (%.3f against %.3f), and %.1f KB each", b.watchers, cores-aloneCores, cores, aloneCores, (watched.inUse-alone.inUse)/1000/float64(b.watchers))
		doomed := 0
		for doc := 0; doc < dooms && err == nil; doc++ {
			doomed += doom(launchers, func(session string) bool { return b.hasRead(session, doc) })
			err = b.client.change(docName(doc))
			time.Sleep(23 * time.Millisecond)
		}
		for ended.Load() < int64(doomed) && running.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		log.Printf("  %d were told of writes to their own shards: p50 / p99 / max %v after those were sent", doomed, told.Swap(new(waits)))
		doom(launchers, func(string) bool { return true })
		return errors.Join(err, b.client.change(board))
	})
	if err := waiting.Wait(); err != nil {
		return err
	}
	log.Printf("  the rest were told of one write: %v, with %d refusals in all", told.Load(), b.client.refused.Load())
	return nil
}

func (b *bench) hasRead(session string, doc int) bool {
	for step := range b.reads {
		if b.docOf(session, step) == doc {
			return true
		}
	}
	return false
}

// doom notes that some launchers' sessions are about to go stale, and returns how many of them were not yet.
func doom(launchers []launcher, concerns func(session string) bool) (count int) {
	now := time.Now()
	for i := range launchers {
		if concerns(launchers[i].session) && launchers[i].doomed.CompareAndSwap(nil, &now) {
			count++
		}
	}
	return count
}

// whileOthersWork returns node 0's memory and cores under a light load.
func (b *bench) whileOthersWork(ctx context.Context) (memory usage, cores float64, err error) {
	var others errgroup.Group
	work := func(d time.Duration) (usage, error) {
		for began, n := time.Now(), 0; time.Since(began) < d && ctx.Err() == nil; n++ {
			time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / otherRate)))
			others.Go(func() error { return b.client.change(fmt.Sprint("others/", time.Now().UnixNano(), "-", n)) })
		}
		return b.usageOf(ctx, 0, false)
	}
	before, err1 := work(8 * time.Second) // in which the sessions go idle
	after, err2 := work(b.duration)
	memory, err = b.usageOf(ctx, 0, true)
	return memory, after.coresSince(before), errors.Join(err1, err2, err, others.Wait())
}

// awaitDoom asks node 0 until it says that the session is stale.
func (b *bench) awaitDoom(ctx context.Context, l *launcher) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(b.cluster.Nodes[0].URL, "http://"))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for in := bufio.NewReaderSize(conn, 512); ; {
		if _, err := fmt.Fprintf(conn, "GET /s/%s/v1/session?wait=%s HTTP/1.1\r\nHost: localhost\r\n\r\n", l.session, b.wait); err != nil {
			return err
		}
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return fmt.Errorf("the launcher of %s was not told: %w", l.session, err)
		}
		switch body, err := io.ReadAll(response.Body); {
		case err != nil, bytes.Contains(body, []byte(`"stale":true`)):
			return err
		case response.StatusCode != http.StatusOK:
			b.client.refused.Add(1)
			time.Sleep(time.Second)
		}
	}
}
