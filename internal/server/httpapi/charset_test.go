package httpapi_test

import (
	"strconv"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/server/httpapi"
)

// textCases are a shard as it was PUT, the members of a write in JSON, and how the result must be served.
var textCases = []struct{ oldType, old, write, wantType, want string }{
	{"", "", `"content": "café", "content_type": "text/markdown"`, "text/markdown; charset=utf-8", "café"},
	{"", "", `"content": "tea", "content_type": "text/markdown"`, "text/markdown", "tea"},
	{"", "", `"content": "\"café\"", "content_type": "application/json"`, "application/json", `"café"`},
	{"", "", `"content": "café", "content_type": "text/csv; header=absent; Charset=\"ISO-8859-1\""`, "text/csv; header=absent; charset=utf-8", "café"},
	{"", "", `"content": "café", "content_type": "text/plain;charset=UTF-8"`, "text/plain;charset=UTF-8", "café"},
	{"text/markdown", "tea", `"content": "café"`, "text/markdown; charset=utf-8", "café"},
	{"text/markdown", "tea, ", `"append": "café"`, "text/markdown; charset=utf-8", "tea, café"},
	{"text/plain; charset=iso-8859-1", "th\xe9", `"content": "café"`, "text/plain; charset=utf-8", "café"},
	{"text/plain; charset=iso-8859-1", "th\xe9", `"append": " 3 €"`, "text/plain; charset=utf-8", "thé 3 €"},
	{"text/plain; charset=cp1252", "th\xe9 \x80", `"edits": [{"old": "thé", "new": "café"}]`, "text/plain; charset=utf-8", "café €"},
	{"text/plain; charset=utf-16", "\xff\xfea\x00", `"append": "b"`, "text/plain; charset=utf-8", "ab"},
	{"text/plain; charset=utf-16le", "\xfe\xff\x00a", `"append": "b"`, "text/plain; charset=utf-8", "ab"},
	{"text/plain; charset=latin1", "\xef\xbb\xbfthé", `"append": "!"`, "text/plain; charset=utf-8", "\xef\xbb\xbfthé!"},
	{"text/plain", "th\xe9", `"append": "!", "content_type": "text/plain; charset=latin1"`, "text/plain; charset=utf-8", "thé!"},
	{"text/plain", "thé", `"append": "!", "content_type": "text/plain; charset=latin1"`, "text/plain; charset=utf-8", "thé!"},
	{"text/plain", "a\x00", `"append": "b", "content_type": "text/plain; charset=utf-16le"`, "text/plain; charset=utf-8", "ab"},
	{"text/csv", "th\xe9", `"append": " 3"`, "text/csv", "th\xe9 3"},
	{"text/plain; charset=ascii", "thé", `"append": "!"`, "text/plain; charset=utf-8", "thé!"},
	{"text/plain; charset=us-ascii", "thé", `"append": "!"`, "text/plain; charset=utf-8", "thé!"},
	{"application/octet-stream", "\xff", `"append": "é"`, "application/octet-stream", "\xffé"},
}

// checkTextCases makes each write with commit, and looks at what is then served.
func checkTextCases(t *testing.T, s *site, commit func(write string)) {
	t.Helper()
	for i, c := range textCases {
		path := "/s/a/v1/shards/" + strconv.Itoa(i)
		if c.oldType != "" {
			s.do("PUT", path, c.old, "Content-Type: "+c.oldType).ok()
			a := s.do("GET", path, "").ok()
			equal(t, "what was PUT", a.header.Get("Content-Type")+" "+a.body, c.oldType+" "+c.old)
		}
		commit(`{"shard": "` + strconv.Itoa(i) + `", ` + c.write + `}`)
		a := s.do("GET", path, "").ok()
		equal(t, c.write+" onto "+c.oldType, a.header.Get("Content-Type")+" "+a.body, c.wantType+" "+c.want)
	}
}

func TestTextSentAsJSONIsServedWithItsCharset(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	checkTextCases(t, s, func(write string) { s.do("POST", "/s/a/v1/commits", `{"writes": [`+write+`]}`).ok() })

	s.do("PUT", "/s/a/v1/shards/odd", "\xe9", "Content-Type: text/plain; charset=unheard-of").ok()
	s.do("POST", "/s/a/v1/commits", `{"writes": [{"shard": "odd", "append": "é"}]}`).want(422, readgate.EditMismatch)
}

func TestAnAppendGarblesNoText(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for i, c := range []struct{ contentType, content, added string }{
		{"text/plain; charset=utf-32le", "\x11\x04\x00\x00", "more"},
		{"text/plain; charset=utf-7", "+BBEETgQ0BDYENQRC", "more"},
		{"text/plain; charset=iso-2022-kr", "\x1b$)C\x0e,\"\x0f", "more"},
		{"text/plain; charset=utf16le", "a\x00", "more"},
		{"text/plain; charset=utf-16le", "a\x00b", "more"},
		{"text/plain; charset=utf-16", "a\x00b\x00", "more"},
		{"text/plain; charset=unicode", "\x00a\x00b", "more"},
		{"text/plain; charset=utf-16", "\xff\xfe\x00\x00a\x00\x00\x00", "more"},
		{"text/plain; charset=utf-8", "\xff\xfea\x00", "more"},
		{"text/plain; charset=utf-8", "caf\xe9", "crème"},
		{"text/csv", "caf\xe9", "crème"},
	} {
		shard := strconv.Itoa(i)
		s.do("PUT", "/s/bob/v1/shards/"+shard, c.content, "Content-Type: "+c.contentType).ok()
		for _, write := range []string{`"append": "` + c.added + `"`, `"edits": [{"old": "a", "new": "` + c.added + `"}]`} {
			if a := s.do("POST", "/s/bob/v1/commits", `{"writes": [{"shard": "`+shard+`", `+write+`}]}`); a.problem.Code != readgate.EditMismatch {
				t.Errorf("%s onto %q as %s: got %s", write, c.content, c.contentType, a.body)
			}
		}
		if shown := s.call(1, "read", `{"shard": "`+shard+`"}`, ""); !strings.Contains(shown, `"encoding":"base64"`) {
			t.Errorf("%q as %s is shown as %q", c.content, c.contentType, shown)
		}
	}

	s.do("PUT", "/s/bob/v1/shards/wide", "a\x00b\x00", "Content-Type: text/plain").ok()
	s.do("POST", "/s/bob/v1/commits", `{"writes": [{"shard": "wide", "append": "more"}]}`).want(422, readgate.EditMismatch)

	// These are valid as ASCII, and mean something else in the charset that the append names.
	for name, content := range map[string]string{"iso-2022-jp": "\x1b$BM=;;\x1b(B", "utf-16le": "?\x04;\x04"} {
		s.do("PUT", "/s/bob/v1/shards/"+name, content, "Content-Type: text/plain").ok()
		write := `{"writes": [{"shard": "` + name + `", "append": "é", "content_type": "text/plain; charset=` + name + `"}]}`
		s.do("POST", "/s/bob/v1/commits", write).want(422, readgate.EditMismatch)
	}
}

func TestADiffIsOnlyOfTextThatIsStoredAsItIsShown(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	first := s.do("PUT", annsShards+"wide", "a\x00\n\x00", "Content-Type: text/plain; charset=utf-16le").ok().version()
	s.call(1, "read", `{"shard": "wide"}`, "")
	s.do("PUT", annsShards+"wide", "b\x00\n\x00").ok()
	_, shown, _ := strings.Cut(s.call(2, "read", `{"shard": "wide", "since": `+first+`}`, ""), "\n")
	equal(t, "what is shown", shown, "b\n")
}
