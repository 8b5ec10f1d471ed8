package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/server/api"
)

func TestSubAgentsThatShareTheirToolsLoseNoUpdate(t *testing.T) {
	nodes := serveNodes(t)
	nodes[0].do("PUT", annsShards+"budget", "1000").ok()
	plan := func(s *site) string {
		var version, left int
		_, err := fmt.Sscanf(s.call(1, "read", readBudget, ""), "{\"shard\":\"budget\",\"version\":%d}\n%d", &version, &left)
		equal(t, "error", err, nil)
		return fmt.Sprintf(`{"shard": "budget", "version": %d, "content": "%d"}`, version, left-400)
	}
	plans := []string{plan(nodes[0]), plan(nodes[1]), plan(nodes[2])}
	for _, s := range nodes {
		s.call(2, "write", writeBudget, readgate.VersionNeeded)
		s.call(3, "delete", `{"shard": "budget", "version": null}`, readgate.VersionNeeded)
		refusal := s.call(4, "commit", `{"writes": [`+writeBudget+`]}`, readgate.VersionNeeded)
		equal(t, refusal+" is a 422", strings.Contains(refusal, `"status":422`), true)
	}
	nodes[0].call(5, "write", plans[0], "")
	nodes[1].call(6, "write", plans[1], api.StaleRead)
	nodes[1].call(7, "write", plan(nodes[1]), "")
	nodes[2].call(8, "commit", `{"writes": [`+plans[2]+`]}`, api.StaleRead)
	nodes[2].do("POST", "/s/bob/v1/commits", `{"writes": [`+plans[2]+`]}`).want(409, api.StaleRead)
	left := nodes[0].do("GET", annsShards+"budget", "").ok()
	equal(t, "what is left", left.body, "200")
	nodes[2].call(9, "delete", `{"shard": "budget", "version": "`+left.version()+`"}`, "")
	nodes[2].do("POST", "/s/bob/v1/commits", `{"writes": [`+writeBudget+`]}`).ok()
}
