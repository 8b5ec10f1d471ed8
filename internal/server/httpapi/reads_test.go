package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestNotModifiedGoesOnlyToASessionThatWasSentTheVersion(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.leaveBobStale("300")
	tag := "If-None-Match: " + s.do("HEAD", bobsBudget, "").ok().header.Get("ETag")
	s.do("HEAD", bobsBudget, "", tag).ok()
	equal(t, "the answer to a tag from a HEAD", s.do("GET", bobsBudget, "", tag).ok().body, "300")
	equal(t, "the answer to another session's tag", s.do("GET", "/s/eve/v1/shards/budget", "", tag).ok().body, "300")
	equal(t, "the answer to any tag", s.do("GET", "/s/fay/v1/shards/budget", "", "If-None-Match: *").ok().body, "300")

	written := s.do("PUT", bobsPlan, "take the train").ok().header.Get("ETag")
	s.do("GET", bobsBudget, "", tag).want(http.StatusNotModified, "")
	s.do("HEAD", bobsBudget, "", tag+`, "999999999"`).want(http.StatusNotModified, "")
	s.do("GET", bobsPlan, "", "If-None-Match: "+written).want(http.StatusNotModified, "")

	s.do("DELETE", "/s/bob/v1/session", "").want(http.StatusNoContent, "")
	equal(t, "the answer after a reset", s.do("GET", bobsBudget, "", tag).ok().body, "300")
}

// So curl does with --etag-save and --etag-compare.
func TestTagOfABrokenDownloadGetsTheBodyAgain(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	content := strings.Repeat("3", 3<<20)
	tag := s.do("PUT", "/s/ann/v1/shards/budget", content).ok().header.Get("ETag")
	w := s.dial(head("GET " + bobsBudget))
	if _, err := w.Read(make([]byte, 500)); err != nil {
		t.Fatal(err)
	}
	_ = w.Close()
	equal(t, "bytes", len(s.do("GET", bobsBudget, "", "If-None-Match: "+tag).ok().body), len(content))
}

// wget -c and curl -C keep the bytes that they have, of whatever version, though the whole shard is sent.
func TestResumedDownloadCountsLikeAHead(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.leaveBobStale("300")
	const evesBudget = "/s/eve/v1/shards/budget"
	for _, part := range []string{"bytes=2-", "bytes=-2", "bytes=10-", "bytes=1-2,0-0", "lines=0-", "0-"} {
		equal(t, part, s.do("GET", bobsBudget, "", "Range: "+part).ok().body, "300")
		s.do("GET", "/s/bob/v1/diffs/budget?from=1", "", "Range: "+part).ok()
		s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
		s.do("GET", evesBudget, "", "Range: "+part).ok()
		s.do("PUT", evesBudget, "unseen").want(http.StatusConflict, api.UnreadTarget)
	}
	s.do("GET", bobsBudget, "", "Range: bytes=0-").ok()
	s.do("PUT", bobsPlan, "take the train").ok()

	for session, whole := range map[string]string{"a": "bytes=0-99", "b": "Bytes=0-", "c": "bytes= 00-1, 2-", "d": ""} {
		s.do("GET", "/s/"+session+"/v1/shards/budget", "", "Range: "+whole).ok()
		s.do("PUT", "/s/"+session+"/v1/shards/budget", "seen").ok()
	}
	s.do("PUT", "/s/eve/v1/shards/notes", "it is 300").want(http.StatusConflict, api.StaleRead)
}

func TestHeadOfAListingOrADiffCountsAndReplacesNothing(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", "/s/ann/v1/shards/d/budget", "900").ok()
	for session, path := range map[string]string{"/s/lister": "/v1/shards?prefix=d/", "/s/differ": "/v1/diffs/d/budget?from=1"} {
		plan := session + "/v1/shards" + session
		s.do("HEAD", session+path, "").ok()
		s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "d/budget", "append": "0"}, {"shard": "d`+session+`", "content": ""}]}`).ok()
		s.do("PUT", plan, "fly").want(http.StatusConflict, api.StaleRead)
		s.do("HEAD", session+path, "").ok()
		s.do("PUT", plan, "fly").want(http.StatusConflict, api.StaleRead)
		s.do("GET", session+path, "").ok()
		s.do("PUT", plan, "walk").ok()
	}
}

func TestPublicPathsTakeNoWrite(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for _, path := range []string{"/healthz", "/readyz", "/routez", "/servez", "/v1/openapi.json"} {
		equal(t, path, s.do("PUT", path, "text").want(http.StatusMethodNotAllowed, api.MethodNotAllowed).header.Get("Allow"), "GET, HEAD, OPTIONS")
	}
	s.do("HEAD", "/healthz", "").ok()
	s.do("OPTIONS", "/healthz", "").ok()
}
