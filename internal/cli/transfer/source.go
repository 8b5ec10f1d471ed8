package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/server/access"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

// A Source is a cluster as it stood at one position. It can be read once.
type Source struct {
	Name string // for messages
	archive.Header
	// Each is as in archive.Reader.
	Each func(visit func(archive.Record) error) error
	// Latest is set for a moment of a continuous backup, and is the header of its latest moment. The counts
	// are then only estimates. And the cluster has been founded for any moment, so the restore brings the settings.
	Latest *archive.Header
	// Doubt, unless it is empty, tells the operator what is not known to be of that position.
	Doubt string
}

// Contents is what a backup was found to hold.
type Contents struct {
	archive.Header
	Keys int
	// Doubts are as in a Source.
	Doubts []string
	// Fingerprints has every shard's, also the system's and the deleted ones'.
	Fingerprints map[readgate.ID]uint64
}

// NewSource reads the header of an archive, which must be that of a backup for which a cluster can be founded.
func NewSource(name string, from io.Reader) (Source, error) {
	in, err := archive.NewReader(from)
	switch {
	case err != nil:
		return Source{}, err
	case in.Header.ID == 0:
		return Source{}, errors.New("it is an export")
	case in.Header.Span != nil:
		return Source{}, errors.New("it is one segment of a continuous backup: name the folder that has bases/ and segments/")
	case in.Header.Partitions < 1 || in.Header.Partitions > cluster.MaxPartitions:
		return Source{}, fmt.Errorf("no cluster has its %d partitions", in.Header.Partitions)
	}
	_, err = cluster.Settings{}.With(in.Header.Settings)
	return Source{Name: name, Header: in.Header, Each: in.Each}, err
}

// Check reads the source to its end, and makes every check that a restore does.
func (s Source) Check(ctx context.Context, stage string, progress Progress) (Contents, error) {
	progress.Begin(stage, s.Shards)
	return s.eachRecord(func(record archive.Record) error {
		progress.Add(measure(record))
		return ctx.Err()
	})
}

// eachRecord calls visit on the records, once each is known to be fit for a restore.
// It succeeds only if the backup has what its header says.
func (s Source) eachRecord(visit func(archive.Record) error) (Contents, error) {
	found := Contents{Header: s.Header, Fingerprints: map[readgate.ID]uint64{}}
	found.Shards, found.Bytes = 0, 0
	if s.Doubt != "" {
		found.Doubts = []string{s.Doubt}
	}
	var tokens archive.Shard
	dropped := map[readgate.Epoch]bool{}
	err := s.Each(func(record archive.Record) error {
		if err := operator.CheckRecord(s.Header, record); err != nil {
			return err
		}
		switch r := record.(type) {
		case *archive.Keys:
			found.Keys += r.Count()
			for _, epoch := range r.Retired {
				dropped[epoch] = true
			}
		case *archive.Shard:
			id := readgate.ShardID(r.Name)
			if _, twice := found.Fingerprints[id]; twice {
				return fmt.Errorf("it has %.80q twice", r.Name)
			}
			found.Fingerprints[id] = r.Fingerprint()
			if access.IsTable(r.Name) && !r.Deleted {
				tokens = *r
				return nil
			}
		}
		shards, bytes := measure(record)
		found.Shards, found.Bytes = found.Shards+shards, found.Bytes+bytes
		return visit(record)
	})
	if err == nil && s.Latest == nil && (found.Shards != s.Shards || found.Bytes != s.Bytes) {
		err = fmt.Errorf("%w: it has %d of %d shards", archive.ErrDamaged, found.Shards, s.Shards)
	}
	if err == nil {
		err = found.visitTokens(tokens, slices.Collect(maps.Keys(dropped)), visit)
	}
	return found, err
}

// visitTokens ends a backup with its table of tokens, and the retirements in all partitions that go with that.
func (c *Contents) visitTokens(tokens archive.Shard, dropped []readgate.Epoch, visit func(archive.Record) error) error {
	table, err := access.Reconcile(tokens.Content, dropped)
	if err != nil || table.Content == nil {
		return err
	}
	if len(table.Late) > 0 {
		c.Doubts = append(c.Doubts, fmt.Sprintf("Epochs %v were retired while the backup was taken, so it lacks their keys. The restore retires them too: their holders need new tokens.", table.Late))
	}
	for partition := 0; partition < c.Partitions && len(table.Retired) > 0; partition++ {
		if err := visit(&archive.Keys{Partition: partition, Spent: event.Spent{Retired: table.Retired, FromBackup: true}}); err != nil {
			return err
		}
	}
	return visit(&archive.Shard{Name: table.Shard, ContentType: tokens.ContentType, Content: table.Content})
}

// measure returns what a record adds to its header's counts.
func measure(record archive.Record) (shards int, bytes int64) {
	if shard, ok := record.(*archive.Shard); ok && !shard.Deleted && !readgate.IsSystemShard(shard.Name) {
		return 1, int64(len(shard.Content))
	}
	return 0, 0
}
