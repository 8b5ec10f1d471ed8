package mcpapi_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/mcpapi"
)

// oneShard is a gateway that costs nothing. It answers every read with its text, and keeps the last commit's writes.
type oneShard struct {
	api.Gateway
	text   []byte
	writes []readgate.Write
}

func (*oneShard) InParts(string) bool { return false }
func (*oneShard) HasParts() bool      { return false }
func (*oneShard) ShowsChanges() bool  { return false }

func (*oneShard) BeginRead(context.Context, *gateway.Round, *gateway.Reading, gateway.ReadRequest) error {
	return nil
}

func (g *oneShard) FinishRead(context.Context, *gateway.Reading) (readgate.ShownDocument, error) {
	doc := readgate.ShownDocument{}
	doc.Exists, doc.Version, doc.ContentType, doc.Content = true, 123456, "text/markdown", g.text
	return doc, nil
}

func (g *oneShard) BeginCommit(_ context.Context, _ *gateway.Round, r gateway.CommitRequest) (c gateway.Committing) {
	g.writes = r.Writes
	return c
}

func (*oneShard) FinishCommit(context.Context, gateway.Committing) (readgate.Outcome, error) {
	return readgate.Outcome{Verdict: readgate.Accepted, Position: 123457}, nil
}

// poster returns a function that serves a post. Its answer is good until the next.
func (g *oneShard) poster(ctx context.Context) func(body []byte) []byte {
	post := mcpapi.Post{Caller: new(api.Caller), Arrive: func() {}, Reading: new(gateway.Reading), Committing: new(gateway.Committing)}
	grant, a := &access.Grant{Write: []string{""}}, new(mcpapi.Answer)
	return func(body []byte) []byte {
		a.Release()
		*post.Caller, post.Body = api.Caller{Gateway: g, Grant: grant, Session: "ann"}, body
		if a = mcpapi.NewAnswer().Serve(ctx, post); a.Pending() {
			a.Finish(ctx)
		}
		return a.Body
	}
}

func callOf(tool string, arguments map[string]any) []byte {
	body, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": map[string]any{"name": tool, "arguments": arguments}})
	return body
}

// sample returns text of a kind, with lines of random lengths.
func sample(kind string, size int, rng *rand.Rand) []byte {
	var text []byte
	for len(text) < size {
		switch kind {
		case "prose":
			text = fmt.Appendf(text, "%s\n", strings.Repeat("word ", rng.IntN(36)))
		case "json":
			text = fmt.Appendf(text, "  %q: %q,\n", strings.Repeat("k", 3+rng.IntN(8)), strings.Repeat("v", 2+rng.IntN(20)))
		case "chinese":
			text = fmt.Appendf(text, "%s\n", strings.Repeat("计划", rng.IntN(40)))
		}
	}
	return text
}

// BenchmarkCall times all that MCP adds to a read and to a commit. journal/mcp-cost.md has its results.
func BenchmarkCall(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct {
		kind string
		size int
	}{{"prose", 200}, {"prose", 15_000}, {"json", 15_000}, {"chinese", 15_000}, {"prose", 1_000_000}} {
		var texts, commits [16][]byte
		for i := range texts {
			texts[i] = sample(c.kind, c.size, rng)
			commits[i] = callOf("commit", map[string]any{"writes": []any{map[string]any{"shard": "docs/plan.md", "version": 123456, "content": string(texts[i])}}})
		}
		g, read := new(oneShard), callOf("read", map[string]any{"shard": "docs/plan.md"})
		post := g.poster(b.Context())
		b.Run(fmt.Sprintf("read/%s/%d", c.kind, c.size), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if g.text = texts[i%len(texts)]; len(post(read)) < len(g.text) {
					b.Fatalf("got %s", post(read))
				}
			}
		})
		b.Run(fmt.Sprintf("commit/%s/%d", c.kind, c.size), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if answer := post(commits[i%len(texts)]); len(g.writes) != 1 || !bytes.Equal(g.writes[0].Content, texts[i%len(texts)]) {
					b.Fatalf("got %s", answer)
				}
			}
		})
	}
}

// Long JSON is decoded as a stream, and short JSON from a copy. An agent must see no difference.
func TestLongArgumentsAreJudgedLikeShortOnes(t *testing.T) {
	g := new(oneShard)
	post := g.poster(t.Context())
	for _, c := range []struct{ rest, want string }{
		{`\ud83d\ude00\n"`, `position`},
		{`\ud83d"`, `surrogate`},
		{"\xff\"", `invalid UTF-8`},
		{`","content":"b"`, `duplicate object member name`},
		{`","append":{}`, `/append\\\" must be a string`},
		{`","Shard":"b"`, `/Shard\\\" is not a known member`},
		{`"}}} x`, `after top-level value`},
	} {
		for _, size := range []int{10, 3 << 20} {
			start := strings.Repeat("a", size)
			g.writes = nil
			answer := post([]byte(`{"id":1,"method":"tools/call","params":{"name":"write","arguments":{"shard":"a","content":"` + start + c.rest + `}}}`))
			if !bytes.Contains(answer, []byte(c.want)) || (g.writes != nil) != (c.want == "position") {
				t.Errorf("%d bytes and %q got %s, and made %d writes", size, c.rest, answer, len(g.writes))
			} else if g.writes != nil && string(g.writes[0].Content) != start+"😀\n" {
				t.Errorf("%d bytes were written wrongly", size)
			}
		}
	}
}

func TestAShardThatOnlyBeginsAsTextIsShownInBase64(t *testing.T) {
	g := new(oneShard)
	post := g.poster(t.Context())
	for content, want := range map[string]string{"ab\n": `}\nab\n"}]}}`, "ab\xff": `}\nYWL/"}]}}`} {
		g.text = []byte(content)
		answer := string(post(callOf("read", map[string]any{"shard": `a"b`})))
		if !strings.HasSuffix(answer, want) || strings.Count(answer, `{\"shard\":\"a\\\"b\",\"version\":`) != 1 || strings.Contains(answer, "base64") != (content == "ab\xff") {
			t.Errorf("%q was shown as %s", content, answer)
		}
	}
}
