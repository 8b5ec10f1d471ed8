package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/gateway/maker"
	"readgate/internal/server/backups"
)

// A follower has the cluster mark an object's name before it stores the object. The mark's commit comes after all that
// the object has. So any cluster that has the mark has that history too, however little of it is still on record.

// mostMarks bounds those that are kept. A follower needs three, and may leave two behind each time that it starts.
// They never become a body, since no command could replace one of which every copy is damaged.
const mostMarks = maker.MaxInlineBytes / len("0123456789abcdef\n")

func markOf(object string) string { return fmt.Sprintf("%016x", xxh3.HashString(object)) }

// marks returns them oldest first, and the condition that they are still the same.
func (o *routes) marks(ctx context.Context) ([]string, *readgate.Condition, error) {
	doc, _, err := o.Latest(ctx, backups.MarksShard)
	return strings.Fields(string(doc.Content)), readgate.Unchanged(doc.Version, doc.Exists), err
}

// mark adds an object's, and removes one that is no longer needed.
func (o *routes) mark(ctx context.Context, object, unneeded string) error {
	for {
		marks, unchanged, err := o.marks(ctx)
		if err != nil {
			return err
		}
		marks = append(slices.DeleteFunc(marks, func(m string) bool { return m == markOf(object) || m == markOf(unneeded) }), markOf(object))
		content := strings.Join(marks[max(0, len(marks)-mostMarks):], "\n")
		_, err = o.overwrite(ctx, backupAuthor, []readgate.Write{{Shard: backups.MarksShard, Content: []byte(content), Condition: unchanged}})
		if codeOf(err) != readgate.PreconditionFailed {
			return err
		}
	}
}

// prove succeeds only if all that an object has is in this cluster's past. The query is that for the segment after it.
func (o *routes) prove(ctx context.Context, object string, q SegmentQuery, now readgate.Position) error {
	if marks, _, err := o.marks(ctx); err != nil || slices.Contains(marks, markOf(object)) {
		return err
	}
	if q.Last.Position == 0 && q.After <= now {
		return errUncompared
	}
	if err := o.checkPast(ctx, q, now, o.Directory.Map().Settings.Floor); err != nil {
		return err
	}
	return o.checkMarked(ctx, q)
}

// checkMarked refuses a query whose last segment this cluster has never marked. Its anchor is not enough, since a copy may have
// made a commit at the same position and time. It fails with errUncompared if the earlier marks have left the history.
func (o *routes) checkMarked(ctx context.Context, q SegmentQuery) error {
	if q.Marked == "" {
		return nil
	}
	if marks, _, err := o.marks(ctx); err != nil || slices.Contains(marks, markOf(q.Marked)) {
		return err
	}
	err := o.findMark(ctx, markOf(q.Marked), q.After)
	if code := codeOf(err); code == readgate.ChangesGone || code == readgate.VersionGone {
		return errUncompared
	}
	return err
}

// findMark looks for one that was made after a position, and has been removed since.
func (o *routes) findMark(ctx context.Context, mark string, after readgate.Position) error {
	marking := record.Filter{Session: backupAuthor.session, Prefix: backups.MarksShard, System: true}
	for more := true; more; {
		page, err := o.Commits(ctx, record.Query{After: after, Filter: marking})
		if err != nil {
			return err
		}
		for _, c := range page.Commits {
			if doc, err := o.Peek(ctx, backups.MarksShard, c.Position); err != nil || strings.Contains(string(doc.Content), mark) {
				return err
			}
		}
		after, more = page.Through, page.More
	}
	return errForked
}
