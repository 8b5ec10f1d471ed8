package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
)

const (
	loaders = 48
	// A commit of the load has commitShards at most, and about commitBytes.
	commitShards, commitBytes = 100, 256 << 10
	comparedShards            = 10_000
)

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: loaders}}

// nameOf returns the name that the swarm has for a shard.
func nameOf(shard int) string { return fmt.Sprintf("swarm/docs/%d/%d.md", shard/1000, shard) }

// appendContent adds text that no other shard has, and that needs no escaping in JSON.
func (b *bench) appendContent(text []byte, shard int) []byte {
	end := len(text) + b.bytes
	for words := rand.NewPCG(uint64(shard), 0); len(text) < end; {
		text = append(strconv.AppendUint(text, words.Uint64(), 32), ' ')
	}
	return text[:end]
}

// loadShards creates the shards as fast as the cluster takes them, and waits until every node has them.
func (b *bench) loadShards(ctx context.Context) (string, error) {
	var next, refusals atomic.Int64
	each, began := max(1, min(commitShards, commitBytes/b.bytes)), time.Now()
	group, loading := errgroup.WithContext(ctx)
	for loader := range loaders {
		group.Go(func() error {
			url := b.cluster.Nodes[loader%len(b.cluster.Nodes)].URL
			for first := int(next.Add(int64(each))) - each; first < b.shards; first = int(next.Add(int64(each))) - each {
				body := []byte(`{"writes":[`)
				for shard := first; shard < min(first+each, b.shards); shard++ {
					body = append(b.appendContent(fmt.Appendf(body, `{"shard":%q,"content":"`, nameOf(shard)), shard), `"},`...)
				}
				if err := commit(loading, fmt.Sprint(url, "/s/load-", first, "/v1/commits"), append(body[:len(body)-1], "]}"...), &refusals); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	took := time.Since(began)
	for number := 0; err == nil && number < len(b.cluster.Nodes); number++ {
		err = b.awaitReady(ctx, number)
	}
	return fmt.Sprintf("%d shards of %d bytes at %.0f a second, %d refusals, all nodes ready %.1f s later",
		b.shards, b.bytes, float64(b.shards)/took.Seconds(), refusals.Load(), (time.Since(began) - took).Seconds()), err
}

func commit(ctx context.Context, url string, body []byte, refusals *atomic.Int64) error {
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Idempotency-Key", "load")
		answer, err := client.Do(request)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(answer.Body)
		switch answer.Body.Close(); {
		case err != nil, answer.StatusCode == http.StatusOK:
			return err
		case answer.StatusCode != http.StatusTooManyRequests && answer.StatusCode != http.StatusServiceUnavailable:
			return fmt.Errorf("%s: %s", answer.Status, text)
		}
		refusals.Add(1)
		wait.For(ctx, time.Second)
	}
}

// compareNodes reads some shards from every node. All must agree, and with the load too unless agents have run.
func (b *bench) compareNodes(ctx context.Context) error {
	var unchanged atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	for i := range comparedShards {
		group.Go(func() error {
			shard := rand.N(b.shards)
			var first []byte
			for number, member := range b.cluster.Nodes {
				content, err := rig.Get(ctx, fmt.Sprint(member.URL, "/s/compare-", i, "/v1/shards/", nameOf(shard)))
				if number == 0 {
					first = content
				}
				if err != nil || !bytes.Equal(content, first) {
					return fmt.Errorf("node %d does not agree on %s: %w", number, nameOf(shard), err)
				}
			}
			if bytes.Equal(first, b.appendContent(nil, shard)) {
				unchanged.Add(1)
			} else if !b.swarmed {
				return fmt.Errorf("%s is not as it was loaded", nameOf(shard))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("check: the nodes agree on %d shards, of which %d are as they were loaded\n", comparedShards, unchanged.Load())
	return nil
}
