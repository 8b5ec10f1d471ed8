package continuous

import (
	"context"
	"io"
	"net/http"
	"time"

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
	return n.Get(ctx, query.Path()+"&"+n.only, read)
}

// base asks only the node in use, since its answer goes straight into the place.
func (n *nodes) base(ctx context.Context) (*http.Response, error) {
	return n.Current().Open(ctx, http.MethodGet, operator.BackupPath+"?"+n.only, nil, nil)
}
