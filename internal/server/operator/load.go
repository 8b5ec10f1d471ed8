package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/storage/archive"
)

// Loaded is the answer to a batch of an import or a restore.
type Loaded struct {
	Written int `json:"written"`
}

// A batch is an archive that fits in one commit.
type batch struct {
	archive.Header
	writes []readgate.Write
	keys   []*archive.Keys
}

// readBatch checks all of a batch before any of it is used.
func readBatch(body io.Reader, restoring bool) (*batch, error) {
	b, seen := new(batch), map[string]bool{}
	in, err := archive.NewReader(body)
	if err == nil {
		b.Header = in.Header
		err = in.Each(func(record archive.Record) error {
			switch r := record.(type) {
			case *archive.Keys:
				if b.keys = append(b.keys, r); !restoring || r.Partition < 0 || r.Partition >= b.Partitions {
					return errors.New("it has keys that do not belong")
				}
			case *archive.Shard:
				if seen[r.Name] || len(seen) == readgate.MaxCommitWrites {
					return errors.New("it has a shard twice, or more than one commit can write")
				}
				seen[r.Name] = true
				b.writes = append(b.writes, readgate.Write{Shard: r.Name, ContentType: r.ContentType, Content: r.Content})
				if !restoring || !readgate.IsSystemShard(r.Name) {
					return cmp.Or(checkShard(r.Name), checkContentType(r.ContentType))
				}
			}
			return nil
		})
	}
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "Nothing of the batch was written: %v", err)
	}
	return b, nil
}

func (o *routes) importBatch(r *http.Request) (any, error) {
	b, err := readBatch(r.Body, false)
	if err = cmp.Or(err, o.checkOpen(r.Context())); err != nil {
		return nil, err
	}
	return o.load(r.Context(), "import", b.writes)
}

// load writes, in one commit, the shards that differ from what is there. So a
// batch can be sent again, and makes no read stale for nothing. A shard that
// exists keeps its content type, of which a file says little.
func (o *routes) load(ctx context.Context, by string, writes []readgate.Write) (Loaded, error) {
	var group errgroup.Group
	for i := range writes {
		group.Go(func() error {
			w := &writes[i]
			doc, err := o.Peek(ctx, w.Shard, 0)
			if doc.Exists {
				if w.ContentType = ""; bytes.Equal(doc.Content, w.Content) {
					w.Shard = ""
				}
			}
			return err
		})
	}
	err := group.Wait()
	writes = slices.DeleteFunc(writes, func(w readgate.Write) bool { return w.Shard == "" })
	if err == nil && len(writes) > 0 {
		_, err = o.overwrite(ctx, by, writes)
	}
	return Loaded{len(writes)}, err
}
