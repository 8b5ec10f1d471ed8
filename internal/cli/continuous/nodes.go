package continuous

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
)

// patience is how long a node may be silent before the follower turns to another.
const patience = 2 * time.Second

// nodes makes a follower's requests.
type nodes struct {
	*admin.Roaming
	// only is the query that keeps a node of any other cluster from serving them.
	only string
}

// lineage asks which cluster this is and how far it has come, and learns its nodes.
func (n *nodes) lineage(ctx context.Context) (l operator.Lineage, err error) {
	if err = n.Call(ctx, http.MethodPost, operator.LineagePath+"?"+n.only, nil, &l); err == nil {
		n.Learn(l.URLs)
	}
	return l, err
}

func (n *nodes) report(ctx context.Context, report backups.Report) error {
	return n.Call(ctx, http.MethodPost, operator.ReportPath+"?"+n.only, report, nil)
}

func (n *nodes) segment(ctx context.Context, query operator.SegmentQuery, read func(io.Reader) error) error {
	return n.Get(ctx, query.Path()+"&dated&"+n.only, read)
}

// mark has the cluster remember one object's name in place of another's. A node of an earlier release does not.
func (n *nodes) mark(ctx context.Context, which, unneeded piece) error {
	return n.Call(ctx, http.MethodPost, operator.LineagePath+"?"+n.only+"&mark="+which.name()+"&unmark="+unneeded.name(), nil, nil)
}

// prove asks whether an object is in the cluster's past. A node of an earlier release says so by sending the segment after it.
func (n *nodes) prove(ctx context.Context, which piece, next operator.SegmentQuery) error {
	return n.Get(ctx, next.Path()+"&"+n.only+"&prove="+which.name(), func(io.Reader) error { return nil })
}

var errLeft = errors.New("the node is silent, and another serves")

// base calls read with a whole backup. A node may well pause in that, for its work or for the cluster's. So it is
// given up only if it has been silent for the patience, and has been left for another in other requests too.
func (n *nodes) base(ctx context.Context, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	node, body := n.Current(), new(awaitedReader)
	body.since.Store(new(time.Now()))
	go func() {
		for wait.For(ctx, patience/4) {
			if since := body.since.Load(); since != nil && time.Since(*since) > patience {
				if _, err := n.lineage(ctx); err == nil && n.Current() != node && body.since.Load() == since {
					cancel(errLeft)
				}
			}
		}
	}()
	answer, err := node.Open(ctx, http.MethodGet, operator.BackupPath+"?"+n.only, nil, nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	body.Reader = answer.Body
	return read(body)
}

// An awaitedReader shows since when a read has been waiting, if one is.
type awaitedReader struct {
	io.Reader
	since atomic.Pointer[time.Time]
}

func (r *awaitedReader) Read(p []byte) (int, error) {
	r.since.Store(new(time.Now()))
	defer r.since.Store(nil)
	return r.Reader.Read(p)
}
