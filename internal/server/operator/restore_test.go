package operator

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
	"readgate/internal/storage/archive"
)

func TestABatchOfKeysIsRestoredInTimeWhenRoundsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		header := archive.Header{ID: 1}
		c := nodetest.Start(t, nodetest.Options{Nodes: 3, Found: func(s *cluster.Settings) { Await(s, header) }})
		n := c.Nodes[(c.Leader()+1)%3]
		header.Partitions = len(n.Map().Partitions)
		var body bytes.Buffer
		out := archive.NewWriter(&body, header)
		for i := range cluster.MaxPartitions {
			keys := archive.Keys{Partition: i % header.Partitions}
			keys.Keys = []readgate.ID{{byte(i)}}
			_ = out.Write(&keys)
		}
		_ = out.End(nil)
		c.Net.SetConditions(memnet.Conditions{Delay: 40 * time.Millisecond})
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		o := &routes{Gateway: n.Gateway(), node: n}
		if _, err := o.restoreBatch(httptest.NewRequestWithContext(ctx, http.MethodPost, RestorePath, &body)); err != nil {
			t.Error(err)
		}
	})
}
