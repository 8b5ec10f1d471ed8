package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func TestASignatureHoldsForItsPathWithFewerEscapesAndForNoOtherObject(t *testing.T) {
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired})
	ann := s.as("ann", s.issue(`"write": ["team/"]`).Secret)
	fetch := func(signed, sent string) answer {
		_, query, _ := strings.Cut(ann.presign("GET", "/team/"+signed), "?")
		return s.dial("GET /team/" + sent + "?" + query + " HTTP/1.1\r\nHost: " + s.addr + "\r\n\r\n").answer()
	}
	for _, c := range [][2]string{{"report%20%281%29.md", "report%20(1).md"}, {"%3A%2C%40%3D%27", ":,@='"}, {"a%2Bb", "a+b"}, {"%C3%A9", "é"}, {"%28%2528", "(%2528"}} {
		ann.do("PUT", "/team/"+c[0], c[0]).ok()
		equal(t, "the content", fetch(c[0], c[1]).ok().body, c[0])
	}
	fetch("a+b", "a+b").ok()
	for _, c := range [][2]string{
		{"a%20b", "a+b"}, {"a%2Bb", "a%20b"}, {"%28%2528", "(%28"}, {"%28%28", "(%2528"}, {"%28/b", "(%2Fb"}, {"%28%2Fb", "(/b"},
		{"%28%252Fb", "(%2Fb"}, {"%28", "x/../("}, {"%28", "./("}, {"%28/b", "(//b"}, {"%28", ")"},
	} {
		equal(t, "the status of "+c[1]+" signed as "+c[0], fetch(c[0], c[1]).status, http.StatusForbidden)
	}
}
