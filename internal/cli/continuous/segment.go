package continuous

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/storage/archive"
)

// A commit is one of a segment's, with what it wrote.
type commit struct {
	archive.Commit
	versions []*archive.Version
}

// eachInSegment visits a segment's records, once it has checked their order and the checksums of whole versions.
func eachInSegment(in *archive.Reader, visit func(archive.Record)) error {
	header := in.Header
	if header.Span == nil {
		return errors.New("it is no segment")
	}
	last := header.Span.After
	return in.Each(func(record archive.Record) error {
		switch r := record.(type) {
		case *archive.Commit:
			if r.Position <= last || r.Position > header.Position || r.Partition < 0 || r.Partition >= header.Partitions {
				return fmt.Errorf("commit %d does not belong where it is", r.Position)
			}
			last = r.Position
		case *archive.Version:
			if whole := r.Base == 0 && !r.Deleted; last == header.Span.After || whole && xxh3.Hash(r.Data) != r.Checksum {
				return fmt.Errorf("version %d of %.80q is not what was committed", last, r.Name)
			}
		}
		visit(record)
		return nil
	})
}

var errMisnamed = errors.New("it does not hold what its name says")

// withArchive calls read with the archive of a base or a segment. Any error of read counts as damage.
func (p *Place) withArchive(ctx context.Context, which piece, read func(*archive.Reader) error) error {
	o, err := p.open(ctx, which)
	if err != nil {
		return err
	}
	defer o.close()
	in, err := archive.NewReader(o)
	if err != nil {
		return o.explain(err)
	}
	h := in.Header
	if h.Position != which.Position || (h.Span == nil) != (which.dir == basesDir) || h.Span != nil && (h.Span.After != which.after || h.ID != which.lineage) {
		return o.explain(errMisnamed)
	}
	return o.explain(read(in))
}

func (p *Place) header(ctx context.Context, which piece) (header archive.Header, err error) {
	err = p.withArchive(ctx, which, func(in *archive.Reader) error {
		header = in.Header
		return nil
	})
	return header, err
}

// eachInBase visits a base's records.
func (p *Place) eachInBase(ctx context.Context, base piece, visit func(archive.Record) error) (stopped error) {
	err := p.withArchive(ctx, base, func(in *archive.Reader) error {
		return in.Each(func(record archive.Record) error {
			if stopped = ctx.Err(); stopped == nil {
				stopped = visit(record)
			}
			return stopped
		})
	})
	if stopped != nil {
		return stopped
	}
	return err
}

// commits returns those of a segment that come after one position, up to another.
func (p *Place) commits(ctx context.Context, segment piece, after, through readgate.Position) (header archive.Header, commits []commit, err error) {
	wanted := false
	err = p.withArchive(ctx, segment, func(in *archive.Reader) error {
		header = in.Header
		return eachInSegment(in, func(record archive.Record) {
			switch r := record.(type) {
			case *archive.Commit:
				if wanted = after < r.Position && r.Position <= through; wanted {
					commits = append(commits, commit{Commit: *r})
				}
			case *archive.Version:
				if wanted {
					last := &commits[len(commits)-1]
					last.versions = append(last.versions, r)
				}
			}
		})
	})
	return header, commits, err
}

// readBack reads all of an object.
func (p *Place) readBack(ctx context.Context, which piece) error {
	if which.dir == basesDir {
		return p.eachInBase(ctx, which, func(archive.Record) error { return nil })
	}
	return p.withArchive(ctx, which, func(in *archive.Reader) error { return eachInSegment(in, func(archive.Record) {}) })
}
