package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

// Restore is Load for a backup file.
func Restore(ctx context.Context, client *admin.Client, file string, trustClock bool, progress Progress) (contents Contents, err error) {
	err = withFile(file, func(s Source) (err error) {
		contents, err = s.Load(ctx, client, trustClock, progress)
		return err
	})
	return contents, err
}

// Load puts a backup into the cluster that was founded for it, reads it back, and then opens
// the cluster to agents. A cluster that has part of a backup stays closed.
// With trustClock it goes by this host's clock even if the node's, or the backup's date, speaks against that.
func (s Source) Load(ctx context.Context, client *admin.Client, trustClock bool, progress Progress) (Contents, error) {
	var begun operator.Begun
	over, run := &link{client: client}, rand.Text()
	begin := func() string {
		return fmt.Sprintf("%s?now=%d&trust-clock=%t&moment=%d&run=%s", operator.BeginPath, time.Now().UnixMilli(), trustClock, s.Position, run)
	}
	if err := new(batch).sendTo(ctx, over, begin, *cmp.Or(s.Latest, &s.Header), &begun); err != nil {
		return Contents{}, err
	}
	over.floor = begun.Floor
	progress.Begin("Restoring", s.Shards)
	contents, err := s.send(ctx, over, progress)
	if err != nil {
		return contents, err
	}
	sums := func() string { return operator.SumsPath }
	if err := new(batch).sendTo(ctx, over, sums, s.Header, func(in *archive.Reader) error { return contents.compare(in, progress) }); err != nil {
		return contents, err
	}
	_, err = new(batch).send(ctx, over, fmt.Sprint(operator.OpenPath, "?floor=", begun.Floor, "&settings=", s.Latest != nil), contents.Header)
	return contents, err
}

// send sends all the records, in batches.
func (s Source) send(ctx context.Context, over *link, progress Progress) (Contents, error) {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	next, size := new(batch), 0
	flush := func() {
		b := next
		next, size = new(batch), 0
		group.Go(func() error {
			_, err := b.send(running, over, operator.RestorePath, s.Header)
			if err == nil {
				progress.Add(b.shards, b.bytes)
			}
			return err
		})
	}
	contents, err := s.eachRecord(func(record archive.Record) error {
		shards, bytes := measure(record)
		next.records, next.shards, next.bytes = append(next.records, record), next.shards+shards, next.bytes+bytes
		switch r := record.(type) {
		case *archive.Shard:
			size += len(r.Content)
		case *archive.Keys:
			size += len(r.Keys)*len(readgate.ID{}) + len(r.Marks)
		}
		if size >= batchBytes || len(next.records) == batchShards {
			flush()
		}
		return running.Err()
	})
	if err == nil {
		flush()
	}
	return contents, cmp.Or(group.Wait(), ctx.Err(), unreadable(s.Name, err))
}

// compare holds the fingerprints of the agents' shards that a cluster has against the backup's.
// That it has as many as the backup is tested when it opens.
func (c *Contents) compare(in *archive.Reader, progress Progress) error {
	progress.Begin("Reading back", c.Shards)
	return in.Each(func(record archive.Record) error {
		shard, ok := record.(*archive.Shard)
		if !ok || len(shard.Content) != 8 {
			return archive.ErrDamaged
		}
		if c.Fingerprints[readgate.ShardID(shard.Name)] != binary.BigEndian.Uint64(shard.Content) {
			return fmt.Errorf("the cluster stays closed, since its %.80q is not the backup's; a restore to another moment may have left it, so found a new cluster", shard.Name)
		}
		shards, _ := measure(record)
		progress.Add(shards, 0)
		return nil
	})
}
