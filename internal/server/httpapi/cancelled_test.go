package httpapi_test

import (
	"strings"
	"testing"

	"readgate/internal/server/api"
)

func TestARejectionSaysThatItsReadWasCancelled(t *testing.T) {
	const keyed = `{"shard": "budget", "content": "0", "idempotency_key": "k"}`
	says := func(t *testing.T, text string, want bool) {
		t.Helper()
		equal(t, text, strings.Contains(text, "cancelled"), want)
	}
	t.Run("a first read", func(t *testing.T) {
		s := serveNodes(t)
		s[0].do("PUT", annsShards+"budget", "900").ok()
		s[0].call(1, "read", readBudget, "")
		s[1].cancel(1)
		says(t, s[2].call(2, "write", keyed, api.UnreadTarget), true)
		s[0].call(3, "read", readBudget, "")
		says(t, s[1].call(4, "write", keyed, api.UnreadTarget), true) // a replay
		s[2].call(5, "write", writeBudget, "")
	})
	t.Run("a second read", func(t *testing.T) {
		s := serveNodes(t)[0]
		s.makeStale()
		s.call(1, "read", readBudget, "")
		s.cancel(1)
		says(t, s.do("PUT", bobsShards+"plan", "spend").want(409, api.StaleRead).problem.Detail, true) // MCP's would show the changes instead
	})
	t.Run("a listing", func(t *testing.T) {
		s := serveNodes(t)[0]
		s.call(1, "list", `{}`, "")
		s.do("PUT", annsShards+"budget", "900").ok()
		s.call(2, "write", writePlan, api.StaleRead)
		s.call(3, "list", `{}`, "")
		s.cancel(3)
		says(t, s.call(4, "write", writePlan, api.StaleRead), true)
	})
	t.Run("another call", func(t *testing.T) {
		s := serveNodes(t)[0]
		s.cancel(1)
		s.do("PUT", annsShards+"plan", "wait").ok()
		says(t, s.call(2, "write", writePlan, api.UnreadTarget), false)
		says(t, s.call(3, "write", writePlan, api.UnreadTarget), false)
		s.makeStale()
		says(t, s.call(4, "write", writePlan, api.StaleRead), false)
	})
}
