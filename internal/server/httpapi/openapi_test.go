package httpapi_test

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func (s *site) openAPI() *openapi3.T {
	s.t.Helper()
	doc, err := openapi3.NewLoader().LoadFromData([]byte(s.do("GET", "/v1/openapi.json", "").ok().body))
	if err != nil {
		s.t.Fatal(err)
	}
	return doc
}

var pathParameter = regexp.MustCompile(`\{\w+\}`)

// conformTo returns a check that an answer is as the document describes it.
// Every test on a real node applies it to every answer.
func conformTo(doc *openapi3.T) func(answer) {
	patterns := map[string]*regexp.Regexp{}
	for path := range doc.Paths.Map() {
		patterns[path] = regexp.MustCompile(`^(/[st]/[^/]+)*` + pathParameter.ReplaceAllString(path, ".+") + "$")
	}
	return func(a answer) {
		a.t.Helper()
		for path, item := range doc.Paths.Map() {
			operation := item.GetOperation(a.request.Method)
			if operation == nil || !patterns[path].MatchString(a.request.URL.EscapedPath()) {
				continue
			}
			route := &routers.Route{Spec: doc, Path: path, PathItem: item, Method: a.request.Method, Operation: operation}
			err := openapi3filter.ValidateResponse(a.t.Context(), &openapi3filter.ResponseValidationInput{
				RequestValidationInput: &openapi3filter.RequestValidationInput{Request: a.request, Route: route},
				Status:                 a.status,
				Header:                 a.header,
				Body:                   io.NopCloser(strings.NewReader(a.body)),
				Options:                &openapi3filter.Options{IncludeResponseStatus: true},
			})
			if err != nil {
				a.t.Errorf("%s %s is not answered as documented: %v", a.request.Method, path, err)
			}
		}
	}
}

func TestEveryDocumentedOperationIsServed(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	doc := s.openAPI()
	if err := doc.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	for path, item := range doc.Paths.Map() {
		for method := range item.Operations() {
			a := s.do(method, "/s/a"+pathParameter.ReplaceAllString(path, "x"), "")
			if a.problem.Code == api.NoRoute || a.status == http.StatusMethodNotAllowed || a.status >= 500 {
				t.Errorf("%s %s: %s", method, path, a.body)
			}
		}
	}
}
