package httpapi_test

import (
	"strconv"
	"testing"

	"readgate"
	"readgate/internal/server/httpapi"
)

func TestAPutLeavesNoCharsetThatItsBytesContradict(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const latin, wide, plain = "text/markdown; charset=windows-1252", "text/markdown; charset=utf-16", "text/markdown; charset=utf-8"
	for i, c := range []struct{ oldType, old, given, content, want string }{
		{wide, "\xff\xfea\x00", "", "Go to Lisbon.", plain},
		{wide, "\xff\xfea\x00", wide, "Go to Lisbon.", plain},
		{wide, "\xff\xfea\x00", wide, "G\x00o\x00 \x00o\x00n\x00", wide},
		{wide + "le", "a\x00", wide + "le", "\x1c\x04>\x04A\x04:\x04", wide + "le"},
		{wide + "le", "a\x00", "", "\x1c\x04>\x04A\x04:\x04", wide + "le"},
		{wide + "le", "a\x00", "", "caf\xe9 at 9 pm", "text/markdown"},
		{latin, "caf\xe9", "", "café", plain},
		{latin, "caf\xe9", latin, "café", plain},
		{latin, "caf\xe9", "", "th\xe9", latin},
		{latin, "caf\xe9", "", "tea", latin},
		{plain, "tea", "", "\xff\xfea\x00", wide},
		{plain, "tea", "", "th\xe9", "text/markdown"},
		{plain, "tea", "text/plain; charset=gbk", "\xc2\xa0", "text/plain; charset=gbk"},
		{plain, "tea", "application/x-www-form-urlencoded", "as curl -d sends it", plain},
		{"image/png", "\x89PNG", "", "\x89PNG\xff", "image/png"},
		{"", "", "", "\xff\xfea\x00", "text/plain; charset=utf-16"},
	} {
		path := "/s/a/v1/shards/" + strconv.Itoa(i)
		if c.oldType != "" {
			s.do("PUT", path, c.old, "Content-Type: "+c.oldType).ok()
		}
		var headers []string
		if c.given != "" {
			headers = []string{"Content-Type: " + c.given}
		}
		s.do("PUT", path, c.content, headers...).ok()
		a := s.do("GET", path, "").ok()
		equal(t, "case "+strconv.Itoa(i), a.header.Get("Content-Type")+" "+a.body, c.want+" "+c.content)
	}
}

func TestABlindWriteKeepsItsShardsType(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for i, c := range []struct{ oldType, old, write, want string }{
		{"text/csv", "a,b\n", `"append": "c,d\n", "content_type": "text/html"`, "a,b\nc,d\n"},
		{"application/octet-stream", "\xff\xe9", `"append": "!", "content_type": "text/plain; charset=latin1"`, "\xff\xe9!"},
		{"application/json", `{"n": 1}`, `"add": {"pointer": "/n", "amount": 1}, "content_type": "application/json; charset=utf-16le"`, `{"n": 2}`},
	} {
		shard := strconv.Itoa(i)
		s.do("PUT", "/s/ann"+shard+"/v1/shards/"+shard, c.old, "Content-Type: "+c.oldType).ok()
		s.do("POST", "/s/bob/v1/commits", `{"writes": [{"shard": "`+shard+`", `+c.write+`}]}`, "Idempotency-Key: "+shard).ok()
		a := s.do("GET", "/s/look/v1/shards/"+shard, "").ok()
		equal(t, c.write, a.header.Get("Content-Type")+" "+a.body, c.oldType+" "+c.want)
	}
	s.do("POST", "/s/bob/v1/commits", `{"writes": [{"shard": "new", "append": "a,b\n", "content_type": "text/csv"}]}`).ok()
	equal(t, "the type of a shard that an append creates", s.do("GET", annsShards+"new", "").header.Get("Content-Type"), "text/csv")
}

func TestAnAddGivesItsDigitsNoOtherCharset(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", annsShards+"n.json", `{"n": 1}`, "Content-Type: application/json").ok()
	s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "n.json", "add": {"pointer": "/n", "amount": 1}, "content_type": "application/json; charset=utf-16le"}]}`, "Idempotency-Key: k").ok()
	equal(t, "the type", s.do("GET", annsShards+"n.json", "").header.Get("Content-Type"), "application/json; charset=utf-8")
}

func TestOnlyRecordsAreBlindlyAppendedToALineOfJSON(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for i, added := range []string{`[bob] spent 100\n`, `{bob} spent 100`, `{\"a\": 1}\nspent\n`, `{\"a\":\n1}\n`, `[1] [2]\n`, `\u00a0`, `{\"a\": 1}\r\n\n[2]\n`} {
		shard := strconv.Itoa(i)
		s.do("PUT", "/s/ann"+shard+"/v1/shards/"+shard, `{"travel": 900}`+"\n").ok()
		if a := s.do("POST", "/s/bob/v1/commits", `{"writes": [{"shard": "`+shard+`", "append": "`+added+`"}]}`); i == 6 {
			a.ok()
		} else if a.problem.Code != readgate.WrongFormat {
			t.Errorf("%s got %s", added, a.body)
		}
	}
}

func TestAPatchKeepsItsShardsCharset(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for i, c := range []struct{ charset, old, want string }{
		{"utf-16", "\xff\xfe{\x00}\x00", "\xff\xfe{\x00\"\x00\xe9\x00\"\x00:\x001\x00}\x00"},
		{"utf-16be", "\x00{\x00}", "\x00{\x00\"\x00\xe9\x00\"\x00:\x001\x00}"},
		{"windows-1252", "{}", "{\"\xe9\":1}"},
		{"koi8-r", "{}", ""},
	} {
		path, contentType := annsShards+strconv.Itoa(i), "application/json; charset="+c.charset
		s.do("PUT", path, c.old, "Content-Type: "+contentType).ok()
		if a := s.do("PATCH", path, `{"é":1}`); c.want == "" {
			a.want(422, readgate.EditMismatch)
			continue
		}
		a := s.do("GET", path, "").ok()
		equal(t, c.charset, a.header.Get("Content-Type")+" "+a.body, contentType+" "+c.want)
	}
}
