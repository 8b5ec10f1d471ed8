package main

import (
	"net/http"
	"strings"
	"testing"

	"readgate/internal/server/operator"
)

// A node of d6ae0848 ignores never-written, and a proxy may send it one of a request's copies.
func TestACreateIsReplayedAcrossNodesThatIgnoreNeverWritten(t *testing.T) {
	node := upAlone(t)
	for shard, conditions := range map[string][]string{"old-first": {ifAbsent, stillAt(0)}, "new-first": {stillAt(0), ifAbsent}} {
		for _, condition := range conditions {
			req, err := http.NewRequestWithContext(t.Context(), http.MethodPut, node+named(operator.ShardPath, shard)+condition, strings.NewReader("mine"))
			must(t, err)
			req.Header.Set(operator.CommandKeyHeader, shard)
			req.Close = true
			answer, err := http.DefaultClient.Do(req)
			must(t, err)
			if must(t, answer.Body.Close()); answer.StatusCode != http.StatusOK {
				t.Errorf("%s with %s got %s", shard, condition, answer.Status)
			}
		}
	}
}
