package httpapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestACallOverThePostsLimitGetsAToolError(t *testing.T) {
	s := serveUnchecked(t, httpapi.Config{})
	s.call(7, "write", `{"shard": "plan", "content": "`+strings.Repeat("x", readgate.MaxCommitBytes)+`"}`, readgate.TooLarge)
	s.do("GET", bobsPlan, "").want(http.StatusNotFound, api.NotFound)
	for _, unread := range []string{
		head("POST "+mcpPath, fmt.Sprint("Content-Length: ", readgate.MaxCommitBytes+1), "Expect: 100-continue"),
		head("POST "+mcpPath, fmt.Sprint("Content-Length: ", 1<<30)),
	} {
		w := s.dial(unread)
		w.answer().want(http.StatusRequestEntityTooLarge, readgate.TooLarge)
		_ = w.Close()
	}
}
