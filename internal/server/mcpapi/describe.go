package mcpapi

import (
	"crypto/rand"
	"runtime/debug"
	"slices"
	"sync"

	"readgate/internal/server/api"
)

const instructions = `Readgate holds documents, called shards, that you share with other agents.
It remembers all that you read, and rejects your write if any of it has changed since.
After a rejection, read again every shard that it names, reconsider, and only then write.
If it has "changes", reconsider with those instead of reading, and give its "receipt" with your next write.`

// versions are those of the protocol, newest first. The first has server/discover in place of initialize.
var versions = []string{"2026-07-28", "2025-11-25", "2025-06-18", "2025-03-26"}

// sseVersion is not offered, since its transport is not served. Some clients ask for it
// over the newer transport, and give up if they are answered with another.
const sseVersion = "2024-11-05"

type object = map[string]any

var (
	capabilities = object{"tools": object{}} // no notice says that the list has changed
	serverInfo   = sync.OnceValue(func() object {
		version := "unknown"
		if info, ok := debug.ReadBuildInfo(); ok {
			version = info.Main.Version
		}
		return object{"name": "readgate", "version": version}
	})
	toolList          = sync.OnceValue(func() []byte { return listOf(tools) })
	toolListWithParts = sync.OnceValue(func() []byte { return listOf(withParts(tools)) })
)

func listOf(tools []tool) []byte {
	return marshal(object{"tools": tools, "ttlMs": 0, "cacheScope": "public"})
}

// describe answers the requests that ask about the server.
func (x *exchange) describe(m *message) *failure {
	var result []byte
	switch m.Method {
	case "initialize":
		version := m.Params.Version
		if !slices.Contains(versions[1:], version) && version != sseVersion {
			version = versions[1]
		}
		x.answer.Client = rand.Text()
		result = marshal(object{"protocolVersion": version, "capabilities": capabilities, "serverInfo": serverInfo(), "instructions": instructions})
	case "server/discover":
		result = marshal(object{
			"supportedVersions": versions, "capabilities": capabilities, "instructions": instructions,
			"_meta": object{"io.modelcontextprotocol/serverInfo": serverInfo()}, "ttlMs": 0, "cacheScope": "public",
		})
	case "tools/list":
		if result = toolList(); x.Caller.Gateway.HasParts() {
			result = toolListWithParts()
		}
	case "ping", "logging/setLevel":
		result = []byte("{}")
	// Some clients ask for these whatever the capabilities say, and give up on an error.
	case "resources/list":
		result = emptyList("resources")
	case "resources/templates/list":
		result = emptyList("resourceTemplates")
	case "prompts/list":
		result = emptyList("prompts")
	default:
		return &failure{methodNotFound, api.Problemf(api.NoRoute, "There is no method %.80q: use tools/list and tools/call.", m.Method)}
	}
	x.answer.Body = appendResult(x.answer.Body, m, result)
	return nil
}

func emptyList(name string) []byte {
	return marshal(object{name: []object{}, "ttlMs": 0, "cacheScope": "public"})
}
