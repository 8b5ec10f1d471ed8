// Package transfer is the operator's side of moving shards in bulk, between a
// cluster and a directory or a backup file.
//
// It promises that no shard's name reaches outside the directory that it is
// given, that a backup file appears only once it is whole and on disk, and that
// an import or a restore that was cut short can simply be run again.
package transfer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

// A Progress is told how a transfer goes. It must be safe for concurrent use.
type Progress interface {
	// Begin starts a stage that has some shards to go through.
	Begin(stage string, shards int)
	Add(shards int, bytes int64)
}

// Unseen is a Progress that shows nothing.
type Unseen struct{}

// Begin implements Progress.
func (Unseen) Begin(string, int) {}

// Add implements Progress.
func (Unseen) Add(int, int64) {}

const (
	// A batch is closed once it has this much. It is one commit.
	batchBytes  = 4 << 20
	batchShards = 500
	// workers is the number of batches in flight, or of files being written.
	workers = 8
	// A batch is sent again while the cluster is busy or failing over.
	sendAttempts = 30
	resendAfter  = time.Second
)

// passingStatuses are those after which a batch is sent again. A proxy may turn a 429 into a 503.
var passingStatuses = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusServiceUnavailable}

// A batch is the records of one request.
type batch struct {
	records []archive.Record
	shards  int
	bytes   int64
}

// A link is the way to a node that a transfer's batches share. If it is slow, the node has room for only some
// of them, and those that it refuses take the link from the rest. So one that was refused is sent again alone.
type link struct {
	client *admin.Client
	use    sync.RWMutex
	// floor is set once a run of a restore has begun.
	floor readgate.Position
}

// send posts a batch until it is taken, and returns what came of it.
func (b *batch) send(ctx context.Context, over *link, path string, header archive.Header) (loaded operator.Loaded, err error) {
	err = b.sendTo(ctx, over, func() string { return path }, header, &loaded)
	return loaded, err
}

// sendTo is send, with a path for each attempt, and a place for the answer, or a function that reads it as an archive.
func (b *batch) sendTo(ctx context.Context, over *link, path func() string, header archive.Header, result any) error {
	var body bytes.Buffer
	body.Grow(int(b.bytes) + 64<<10)
	out := archive.NewWriter(&body, header)
	for _, r := range b.records {
		_ = out.Write(r) // a buffer does not fail
	}
	_ = out.End(nil)
	client, head := over.client.Once(), http.Header{"Content-Type": {archive.ContentType}}
	if over.floor != 0 {
		head.Set(operator.FloorHeader, fmt.Sprint(over.floor))
	}
	attempt := func() (again bool, err error) {
		err = post(ctx, client, path(), head, body.Bytes(), result)
		p, refused := errors.AsType[*api.Problem](err)
		return refused && slices.Contains(passingStatuses, p.Status), err
	}
	over.use.RLock()
	again, err := attempt()
	over.use.RUnlock()
	if again {
		over.use.Lock()
		defer over.use.Unlock()
	}
	for sent := 1; again && sent < sendAttempts; sent++ {
		if !wait.For(ctx, resendAfter) {
			return ctx.Err()
		}
		again, err = attempt()
	}
	return err
}

func post(ctx context.Context, client *admin.Client, path string, head http.Header, body []byte, result any) error {
	answer, err := client.Open(ctx, http.MethodPost, path, head, bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusNoContent {
		return nil
	}
	if read, ok := result.(func(*archive.Reader) error); ok {
		in, err := archive.NewReader(answer.Body)
		if err != nil {
			return err
		}
		return read(in)
	}
	return json.NewDecoder(answer.Body).Decode(result)
}
