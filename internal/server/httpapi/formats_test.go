package httpapi_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

const (
	asMerge = "Content-Type: application/merge-patch+json"
	asPatch = "Content-Type: Application/JSON-Patch+JSON; charset=utf-8"
)

func TestPatch(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const ann, bob = "/s/ann/v1/shards/a", "/s/bob/v1/shards/a"
	s.do("PATCH", ann, `{"a": 1}`, asMerge).want(422, readgate.EditMismatch)
	s.do("PUT", ann, "# Plan").ok()
	s.do("PATCH", ann, `{"a": 1}`, asMerge).want(422, readgate.WrongFormat)
	s.do("PUT", ann, "{\n  \"z\": 1.50,\n  \"a\": [1]\n}\n", "Content-Type: application/json").ok()
	s.do("PATCH", bob, `[{"op": "test", "path": "/z", "value": 2}]`, asPatch).want(409, api.UnreadTarget)
	s.do("GET", bob, "").ok()

	s.do("PATCH", ann, `{"b": "é"}`, asMerge, "Idempotency-Key: k").ok()
	s.do("PATCH", ann, `{"b": 3}`, asMerge, "Idempotency-Key: k").want(422, readgate.KeyReused)
	for range 2 {
		s.do("PATCH", ann, `[{"op": "add", "path": "/a/-", "value": 2}]`, asPatch, "Idempotency-Key: once").ok()
	}
	s.do("PATCH", ann, "\ufeff"+`{"c": 1}`, "Content-Type: application/x-www-form-urlencoded").ok()
	s.do("POST", ann, `[{"op": "move", "from": "/c", "path": "/d"}]`, "Content-Type: application/json", "X-HTTP-Method-Override: patch").ok()
	s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "a", "patch": {"d": 4}, "copy": null}, {"shard": "old", "copy": "a", "patch": null}]}`).ok()

	s.do("PATCH", ann, `{"d": 5}`, asMerge, `If-Match: "1"`).want(412, readgate.PreconditionFailed)
	s.do("PATCH", ann, `[{"op": "remove", "path": "/d"}, {"op": "test", "path": "/z", "value": 2}]`, asPatch).want(422, readgate.EditMismatch)
	s.do("POST", ann, `{"d": 5}`, "X-HTTP-Method-Override: PATCH", "X-HTTP-Method: PUT").want(400, api.BadRequest)
	for _, c := range [][2]string{{"", asMerge}, {`{"d":`, asMerge}, {`{"d": 5}`, asPatch}, {"d=5", "Content-Type: application/x-www-form-urlencoded"}, {"null", "Content-Type: application/json"}} {
		s.do("PATCH", ann, c[0], c[1]).want(400, api.BadRequest)
	}
	accepted := s.do("PATCH", ann, "@@", "Content-Type: text/x-diff").want(415, api.UnsupportedType).header.Get("Accept-Patch")
	equal(t, "Accept-Patch", accepted, "application/merge-patch+json, application/json-patch+json")

	for range 2 {
		s.do("PATCH", bob, `{"y": 1}`, asMerge).want(409, api.StaleRead)
	}
	got := s.do("GET", bob, "").ok()
	equal(t, "content", got.body, "{\n  \"z\": 1.50,\n  \"a\": [1, 2],\n  \"b\": \"é\",\n  \"d\": 4\n}\n")
	equal(t, "type", got.header.Get("Content-Type"), "application/json")
	equal(t, "the copy's type", s.do("GET", "/s/cat/v1/shards/old", "").ok().header.Get("Content-Type"), "application/json")
}

func compress(coding, text string) string {
	var out bytes.Buffer
	var w io.WriteCloser
	if w, _ = gzip.NewWriterLevel(&out, gzip.BestSpeed); coding == "zstd" {
		w, _ = zstd.NewWriter(&out, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithZeroFrames(true))
	}
	_, _ = io.WriteString(w, text)
	w.Close()
	return out.String()
}

func TestCompressedBodies(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const path = "/s/a/v1/shards/a"
	for _, coding := range []string{"gzip", "zstd"} {
		header := "Content-Encoding: " + strings.ToUpper(coding)
		piece := compress(coding, strings.Repeat("x", readgate.MaxShardBytes/16))
		s.do("PUT", path, strings.Repeat(piece, 16), header).ok()
		equal(t, "length", s.do("HEAD", "/s/b/v1/shards/a", "").ok().header.Get("Content-Length"), fmt.Sprint(readgate.MaxShardBytes))
		s.do("PUT", path, strings.Repeat(piece, 16)+compress(coding, "x"), header).want(413, readgate.TooLarge)
		s.do("PUT", path, strings.Repeat(piece, 4000), header).want(413, readgate.TooLarge)

		s.do("PUT", path, compress(coding, ""), header).ok()
		body := compress(coding, `{"a": 1}`)
		s.do("PUT", path, body, header, fmt.Sprintf("Content-Digest: sha-256=%x", sha256.Sum256([]byte(body)))).ok()
		s.do("PATCH", path, compress(coding, `{"b": 2}`), header).ok()
		s.do("POST", "/s/a/v1/commits", compress(coding, `{"writes": [{"shard": "a", "append": "\n"}]}`), header).ok()
		for _, damaged := range []string{"", "plain", body[:2], body[:len(body)-1], body + "x", body[:len(body)-1] + "\xff"} {
			s.do("PUT", path, damaged, header).want(400, api.BadRequest)
		}
		equal(t, "content", s.do("GET", "/s/b/v1/shards/a", "").ok().body, `{"a": 1, "b": 2}`+"\n")
		s.do("POST", "/s/a/mcp", compress(coding, toolCall(1, "read", readBudget)), header).want(415, api.UnsupportedEncoding)
	}
}

func TestNoWriteLeavesAShardInvalid(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const shards, commits = "/s/a/v1/shards/", "/s/a/v1/commits"
	s.do("PUT", shards+"p/old.json", "{").ok()
	s.choose(cluster.Valid, "p/,raw/=json")
	s.choose(cluster.Parts, "p/")
	for name, content := range map[string]string{"p/a.json": "{\n\"n\": 1\n}", "p/a.yaml": "- free\n", "p/a.md": "{", "a.json": "{"} {
		s.do("PUT", shards+name, content).ok()
	}
	s.do("PUT", shards+"p/wide.json", "\xff\xfe[\x00]\x00", "Content-Type: application/json; charset=utf-16").ok()
	for _, write := range []string{
		`"raw/a", "content": ""`, `"p/a.json", "content": "{\"n\": 1, \"n\": 2}"`, `"p/a.json", "append": ","`, `"p/a.json", "edits": [{"old": "1", "new": "1,"}]`,
		`"p/a.json", "insert": "\"m\": 2", "line": 1`, `"p/b.json", "copy": "a.json"`, `"p/a.yaml", "append": "a: b\n"`, `"p/old.json", "append": " "`,
	} {
		s.do("POST", commits, `{"writes": [{"shard": "p/a.md", "delete": true}, {"shard": `+write+`}]}`).want(422, readgate.WrongFormat)
	}
	s.do("POST", "/s/b/v1/takes", `{"shard": "p/a.yaml", "old": "free", "new": "[b"}`, "Idempotency-Key: 1").want(422, readgate.WrongFormat)
	s.do("PUT", "/s/c/v1/shards/open/a", "{").ok()
	s.do("POST", "/s/b/v1/takes", `{"from": "open/", "to": "raw/"}`, "Idempotency-Key: 2").want(422, readgate.WrongFormat)
	s.do("PUT", "/v1/admin/shard?name=p/a.json", "{").want(422, readgate.WrongFormat)
	s.do("PUT", shards+"p/a.yaml", strings.Repeat("- x\n", 70_000)).want(413, readgate.TooLarge)
	detail := s.do("PUT", shards+"p/a.json", "{\n\"n\": -5,").want(422, readgate.WrongFormat).problem.Detail
	equal(t, detail, strings.Contains(detail, "line 2, column 9"), true)
	s.do("POST", commits, `{"writes": [{"shard": "p/old.json", "append": "}"}, {"shard": "p/a.md", "append": "."}, {"shard": "p/wide.json", "delete": true}]}`).ok()

	// A blind write to a large shard is composed by a convoy.
	s.do("PUT", "/s/c/v1/shards/raw/large", "["+strings.Repeat("0,", 40_000)+"0]\n").ok()
	var all sync.WaitGroup
	for i, text := range []string{" ", "[]", " ", "{}"} {
		all.Go(func() {
			got := s.do("POST", fmt.Sprintf("/s/%d/v1/commits", i), `{"writes": [{"shard": "raw/large", "append": "`+text+`"}]}`)
			equal(t, "whether "+text+" was accepted", got.status == http.StatusOK, text == " ")
		})
	}
	all.Wait()
}

func TestAGuessedMergePatchReplacesNoDocumentOrList(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const ann = "/s/ann/v1/shards/a"
	for _, c := range []struct {
		before, patch, merged string
		isClear               bool
	}{
		{"\ufeff [1]", `{"id":2}`, "\ufeff {\"id\":2}", false},
		{`[]`, `{}`, `{}`, false},
		{`"text"`, `{"id":2}`, `{"id":2}`, false},
		{`{"a":{"tasks":[1]}}`, `{"a":{"tasks":{"0":2}}}`, `{"a":{"tasks":{"0":2}}}`, false},
		{`{"a":1}`, `{"op":"remove","path":"/a"}`, `{"a":1,"op":"remove","path":"/a"}`, false},
		{`{"op":"add","path":""}`, `{"op":"remove","path":"/a"}`, `{"op":"remove","path":"/a"}`, true},
		{`{"a":[1],"b":null,"c":[],"d":[1]}`, `{"a":[2],"b":{"x":1},"c":{"x":1},"d":null}`, `{"a":[2],"b":{"x":1},"c":{"x":1}}`, true},
	} {
		s.do("PUT", ann, c.before).ok()
		if a := s.do("PATCH", ann, c.patch, "Content-Type: application/json"); c.isClear {
			a.ok()
		} else {
			a.want(422, readgate.AmbiguousWrite)
			s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "a", "patch": `+c.patch+`}]}`).want(422, readgate.AmbiguousWrite)
			equal(t, "after the refusal", s.do("GET", ann, "").ok().body, c.before)
			s.do("PATCH", ann, c.patch, asMerge).ok()
		}
		equal(t, c.patch, strings.ReplaceAll(s.do("GET", ann, "").ok().body, ": ", ":"), c.merged)
	}
}
