package s3api

import (
	"net/http"
	"strings"
	"testing"

	"readgate/internal/server/api"
)

type explosive struct{}

func (*explosive) UnmarshalJSON([]byte) error { panic("planted") }

func TestAPanicInDecodingGets500(t *testing.T) {
	var r Request
	for _, p := range []*api.Problem{r.Parse(nil, "/b/k", "", ""), new(Upload).CheckHead(nil), api.DecodeJSON([]byte("{}"), new(explosive), "%s")} {
		if status, body := r.Error(p, nil, 1); status != http.StatusInternalServerError || !strings.Contains(string(body), "<Code>InternalError<") {
			t.Errorf("it got %d %s", status, body)
		}
	}
}
