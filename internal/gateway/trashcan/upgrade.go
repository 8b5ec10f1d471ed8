package trashcan

// A node of version 8 has no trash. It refuses some mistaken moves instead, by what all nodes have seen of the tool, and upgraded
// nodes no longer keep that. So while any such node is left, an upgraded one copies from the history what its deletes remove.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/core/record"
	"readgate/internal/storage/trash"
)

// lookBack covers the time in which one upgraded node takes over from another, or restarts.
const lookBack = 10 * time.Minute

// CoverOldNodes does that whenever this node has the lowest ID of the upgraded ones that are not silent, until the upgrade
// is finalized or ctx ends. If two do it at once, each entry is still written only once.
func (c Can) CoverOldNodes(ctx context.Context, self cluster.NodeID, silent func() []cluster.NodeID, logger *slog.Logger) {
	var after readgate.Position // the commits up to this have been covered
	for following := false; (following || c.Gateway.Directory.Version() < 9) && wait.For(ctx, lookEvery); {
		nodes := c.Gateway.Directory.Map().AllNodes()
		first := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Version >= 9 && !slices.Contains(silent(), n.ID) })
		due := first >= 0 && nodes[first].ID == self && slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Version == 8 })
		if !due && !following {
			continue
		}
		var err error
		if !following {
			after, err = c.recently(ctx)
		}
		for more := true; more && err == nil; {
			following = true
			after, more, err = c.coverPage(ctx, after)
		}
		switch {
		case err == nil:
			following = due // it has just covered the last that were its own
		case hasCode(err, readgate.ChangesGone):
			following = false
		case ctx.Err() == nil:
			logger.Warn("could not put in the trash what a node that has not been upgraded has deleted; it will try again", "error", err)
		}
	}
}

// recently returns the position of lookBack ago, or the start of the record if that is later.
func (c Can) recently(ctx context.Context) (readgate.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	at, err := c.Gateway.PositionAt(ctx, time.Now().Add(-lookBack))
	if hasCode(err, readgate.ChangesGone) {
		reach, err := c.Gateway.RecordReach(ctx)
		return reach.Since, err
	}
	return at, err
}

// coverPage covers the next page of the record, and returns how far it has come. An S3 delete looks like any other commit that only deletes one shard.
func (c Can) coverPage(ctx context.Context, after readgate.Position) (_ readgate.Position, more bool, _ error) {
	limited, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	page, err := c.Gateway.Commits(limited, record.Query{After: after, Filter: record.Filter{System: true}})
	if err != nil {
		return after, false, err
	}
	for _, commit := range page.Commits {
		if w := commit.Writes; !commit.Forced && len(w) == 1 && w[0].Deleted && w[0].Existed {
			label := trash.Label{By: readgate.ShowSession(commit.Session), Time: commit.Time, LogTime: c.Gateway.Directory.Stamp().Time}
			if err := c.copyIn(ctx, trash.ID{Shard: w[0].Shard, Version: w[0].Before}, label); err != nil {
				return commit.Position - 1, false, err
			}
		}
	}
	return page.Through, page.More, nil
}

// copyIn puts a version in the trash, unless it has been there, or has left the history.
func (c Can) copyIn(ctx context.Context, id trash.ID, label trash.Label) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	doc, err := c.Gateway.Peek(ctx, id.Shard, id.Version)
	if label.ContentType = doc.ContentType; err == nil {
		err = c.commit(ctx, []readgate.Write{{Shard: id.Name(), ContentType: label.String(), Content: doc.Content, Condition: readgate.Unchanged(0, false)}})
	}
	if hasCode(err, readgate.VersionGone) || hasCode(err, readgate.PreconditionFailed) {
		return nil
	}
	return err
}

func hasCode(err error, code readgate.Code) bool {
	refusal, ok := errors.AsType[*readgate.Refusal](err)
	return ok && refusal.Code == code
}
