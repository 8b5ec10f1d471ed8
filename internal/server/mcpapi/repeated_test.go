package mcpapi

import (
	"strings"
	"testing"

	"readgate/internal/server/api"
)

func FuzzPostWithTheShapeOfAReadParsesAsThatRead(f *testing.F) {
	forms := []string{
		`{"jsonrpc":"2.0","id":@,"method":"tools/call","params":{"name":"read","arguments":{"shard":#}}}`,
		`{"method": "tools/call", "params": {"arguments": {"shard": #}, "name": "read"}, "id": @}`,
	}
	fill := func(form, id, shard string) []byte {
		return []byte(strings.NewReplacer("@", id, "#", shard).Replace(form))
	}
	for _, id := range []string{`0`, `17`, `017`, `1.5`, `1e3`, `-1`, `"a"`, `"shard"`, `null`, ``, `1,"id":2`} {
		for _, shard := range []string{`"a/é"`, `"id"`, `""`, `7`, `"a\"b"`, `"\u0061"`, "\"\xff\"", "\"a\nb\"", `"a","since":3`, `"a`} {
			f.Add(id, shard)
		}
	}
	f.Fuzz(func(t *testing.T, givenID, givenShard string) {
		for _, form := range forms {
			first, _, _ := splitRead(fill(form, "1", `"first"`))
			body := fill(form, givenID, givenShard)
			shape, id, shard := splitRead(body)
			if first == 0 || givenID == `17` && givenShard == `"a/é"` && shape != first {
				t.Fatalf("%s does not repeat its form", body)
			} else if shape != first {
				continue
			}
			var got readArguments
			messages, _, failed := parse(body)
			if failed != nil || api.DecodeJSON(messages[0].arguments(), &got, "%s") != nil {
				t.Fatalf("%s is taken for a read, and is malformed", body)
			}
			if string(messages[0].ID) != string(id) || got != (readArguments{Shard: word(shard[1 : len(shard)-1])}) {
				t.Errorf("%s is taken for a read of %s with the ID %s", body, shard, id)
			}
		}
	})
}
