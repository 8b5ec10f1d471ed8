package operator

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/backups"
	"readgate/internal/storage/archive"
)

// segmentBytes is the amount of content at which a segment is cut.
const segmentBytes = 32 << 20

// A SegmentQuery asks for what has happened since a continuous backup's end.
type SegmentQuery struct {
	After readgate.Position
	// Last is that of the segment before, or zero.
	Last archive.Anchor
	// Marked is the name of the segment before, if that is sure to have been marked.
	Marked string
}

const cursorForm = "%d-%d-%x"

// Path returns the path to GET.
func (q SegmentQuery) Path() string {
	return SegmentPath + "?cursor=" + fmt.Sprintf(cursorForm, q.After, q.Last.Position, q.Last.Sum) + "&marked=" + q.Marked
}

var errForked = api.Problemf(readgate.PreconditionFailed,
	"The backup has commits that this cluster never made, so one of the two clusters is a copy of the other's disks: give each a place of its own.")

var errUncompared = api.Problemf(readgate.ChangesGone, "The backup's last commit is not on record, so it may be another cluster's: take a new base.")

// segment answers at once with the next segment of a continuous backup, which may have no commit.
func (o *routes) segment(w http.ResponseWriter, r *http.Request) error {
	q := SegmentQuery{Marked: r.URL.Query().Get("marked")}
	if _, err := fmt.Sscanf(r.URL.Query().Get("cursor"), cursorForm, &q.After, &q.Last.Position, &q.Last.Sum); err != nil || q.Last.Position > q.After {
		return api.Problemf(api.BadRequest, "Give a cursor, as readgate backup --follow does.")
	}
	now, err := o.lineage(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	if object := r.URL.Query().Get("prove"); object != "" {
		adminapi.Routine(r)
		w.Header().Set("Content-Type", archive.ContentType)
		return o.prove(ctx, object, q, now.Position)
	}
	header, page, err := o.pageAfter(ctx, q, now)
	if err != nil {
		return err
	}
	if err := o.checkMarked(ctx, q); err != nil {
		return err
	}
	began := o.dateSettings(&header, page)
	if r.URL.Query().Has("dated") { // an earlier release's follower cannot read that
		header.SettingsSince = began
	}
	versions, err := o.VersionsOf(ctx, page.Commits, segmentBytes)
	if codeOf(err) == readgate.VersionGone {
		return api.Problemf(readgate.ChangesGone, "Some versions after position %d have left the history: take a new base.", q.After)
	} else if err != nil {
		return err
	}
	if adminapi.Routine(r); slices.ContainsFunc(versions, func(v []archive.Version) bool { return len(v) > 0 }) { // a follower asks every second
		adminapi.Note(r, "shows", "content")
	}
	commits := page.Commits[:len(versions)]
	if len(commits) < len(page.Commits) {
		header.Position, header.Span.More = page.Commits[len(commits)].Position-1, true
	}
	if header.Span.More {
		header.WallMillis = began
	}
	if n := len(commits); n > 0 {
		header.WallMillis, header.Span.Last = max(header.WallMillis, commits[n-1].Time.UnixMilli()), anchorOf(commits[n-1])
	}
	w.Header().Set("Content-Type", archive.ContentType)
	writeSegment(archive.NewWriter(w, header), header.Position, commits, versions, page.Keys)
	return nil
}

// pageAfter returns the record's next page less the shards that no backup has, and the header of a segment that has all of it.
func (o *routes) pageAfter(ctx context.Context, q SegmentQuery, now Lineage) (header archive.Header, page *record.Page, err error) {
	settings, err := o.underOneSettings(ctx, func() (err error) {
		if err = o.checkPast(ctx, q, now.Position, o.Directory.Map().Settings.Floor); err == nil {
			page, err = o.Commits(ctx, record.Query{After: q.After, Filter: record.Filter{System: true}, Keys: true})
		}
		return err
	})
	if err != nil {
		return header, nil, err
	}
	for i, c := range page.Commits {
		page.Commits[i].Writes = slices.DeleteFunc(c.Writes, func(w record.Write) bool { return backups.Owns(w.Shard) || readgate.StaysInCluster(w.Shard) })
	}
	return archive.Header{
		ID: now.ID, Position: page.Through, WallMillis: now.Time.UnixMilli(), Partitions: len(o.Directory.Map().Partitions),
		Settings: settings.Stored(), Span: &archive.Span{After: q.After, Last: q.Last, More: page.More},
	}, page, nil
}

// dateSettings cuts a segment where the settings next changed, and gives it those of its positions. It returns when they began, or 0 if the map does not know them.
func (o *routes) dateSettings(header *archive.Header, page *record.Page) (wallMillis int64) {
	period, next := o.Directory.Map().PeriodAfter(header.Span.After)
	if next != 0 && next < header.Position {
		header.Position, header.Span.More = next, true
		page.Commits = slices.DeleteFunc(page.Commits, func(c record.Commit) bool { return c.Position > next })
	}
	if period == nil {
		return 0
	}
	header.Settings = period.Choices
	return period.WallMillis
}

// checkPast refuses to go on from a backup's end unless that is in this cluster's past.
func (o *routes) checkPast(ctx context.Context, q SegmentQuery, now, floor readgate.Position) error {
	switch {
	case q.After < floor:
		return api.Problemf(readgate.ChangesGone, "A vouch may have lost commits since position %d: take a new base.", q.After)
	case q.After > now:
		return errForked
	case q.Last.Position == 0:
		return nil
	}
	page, err := o.Commits(ctx, record.Query{After: q.Last.Position - 1, Through: q.Last.Position, Filter: record.Filter{System: true}})
	switch {
	case codeOf(err) == readgate.ChangesGone:
		return errUncompared
	case err == nil && !page.More && (len(page.Commits) == 0 || anchorOf(page.Commits[0]) != q.Last):
		return errForked
	}
	return err
}

func anchorOf(c record.Commit) archive.Anchor {
	return archive.Anchor{Position: c.Position, Sum: xxh3.HashStringSeed(c.Session, uint64(c.Time.UnixMilli()))}
}

// writeSegment merges commits and keys, up to a position. If a write fails, the reader finds the archive cut short.
func writeSegment(out *archive.Writer, through readgate.Position, commits []record.Commit, versions [][]archive.Version, keys []record.Key) {
	slices.SortFunc(keys, func(a, b record.Key) int { return cmp.Compare(a.Position, b.Position) })
	keysBefore := func(position readgate.Position) {
		for ; len(keys) > 0 && keys[0].Position < position; keys = keys[1:] {
			_ = out.Write(&archive.Commit{Position: keys[0].Position, Key: keys[0].ID, Partition: keys[0].Partition})
		}
	}
	for i, c := range commits {
		keysBefore(c.Position)
		if len(versions[i]) == 0 {
			continue
		}
		commit := archive.Commit{Position: c.Position, WallMillis: c.Time.UnixMilli()}
		if len(keys) > 0 && keys[0].Position == c.Position {
			commit.Key, commit.Partition, keys = keys[0].ID, keys[0].Partition, keys[1:]
		}
		_ = out.Write(&commit)
		for j := range versions[i] {
			_ = out.Write(&versions[i][j])
		}
	}
	keysBefore(through + 1)
	_ = out.End(nil)
}
