package mcpapi

import (
	"slices"
	"strings"
	"testing"

	"github.com/goccy/go-json/v2"

	"readgate"
	"readgate/internal/server/api"
)

func refusedID(t *testing.T, post string, step int) string {
	var ends Ends
	for part := range slices.Chunk([]byte(post), step) {
		_, _ = ends.Write(part)
	}
	if kept := cap(ends.start) + cap(ends.end); kept > 4*endBytes {
		t.Errorf("it keeps %d bytes", kept)
	}
	var answer message
	if text := Refuse(ends.Post(), api.Problemf(readgate.Overloaded, "Wait.")); text != nil {
		if err := json.Unmarshal(text, &answer, envelope); err != nil {
			t.Errorf("%v in %s", err, text)
		}
	}
	return string(answer.ID)
}

func TestALongCallIsRefusedUnderItsOwnID(t *testing.T) {
	long := strings.Repeat("x", 3*endBytes)
	call := `"method":"tools/call","params":{"name":"write","arguments":{"id":1,"content":"` + long + `","id":2}}`
	for i, c := range []struct{ post, id string }{
		{`{` + call + `,"jsonrpc":"2.0","id":70}`, `70`},
		{`{` + call + `, "id" : "a\",\"id\":3}" }` + "\r\n", `"a\",\"id\":3}"`},
		{"\ufeff" + `{"jsonrpc":"2.0","id":-7,` + call + `}`, `-7`},
		{`{"id":"a",` + call + `}`, `"a"`},
		{`{"id":7,"method":"ping"}`, `7`},
		{`{` + call + `}`, ``},
		{`{` + call + `,"id":null}`, ``},
		{`{` + call + `,"x,\"id":7}`, ``},
		{`{` + call + `,"id":7,"jsonrpc":"2.0"}`, ``},
		{`{` + call + `,"id":007}`, ``},
		{`[{"id":7,` + call + `}]`, ``},
		{`{"method":"notifications/cancelled","params":{"reason":"` + long + `"}}`, ``},
	} {
		for _, step := range []int{1, 1000, endBytes + 1, 1 << 20} {
			if got := refusedID(t, c.post, step); got != c.id {
				t.Errorf("post %d in steps of %d has the ID %s, want %s", i, step, got, c.id)
			}
		}
	}
}

func TestAnIDThatIsCutIsNotTakenForAnother(t *testing.T) {
	for _, id := range []string{`123456`, `-12.5e3`, `"abcdef"`} {
		for spaces := endBytes - 50; spaces < endBytes; spaces++ {
			post := `{"method":"tools/call",` + strings.Repeat(" ", spaces) + `"id":` + id + `,"params":{"name":"` + strings.Repeat("x", endBytes) + `"}}`
			if got := refusedID(t, post, 100); got != "" && got != id {
				t.Errorf("%s was taken for %s", id, got)
			}
		}
	}
}

func FuzzEnds(f *testing.F) {
	f.Add(`{"method":"tools/call","params":{"name":"`, `"},"id":7}`)
	f.Add(`{"id":"a","method":"tools/call","params":{"name":"`, `"}}`)
	f.Fuzz(func(t *testing.T, start, end string) {
		refusedID(t, start+strings.Repeat("x", endBytes+1)+end, 100)
	})
}
