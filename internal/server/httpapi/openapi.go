package httpapi

import (
	_ "embed" // for the document
	"net/http"
	"sync"

	"sigs.k8s.io/yaml"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// The document is kept as YAML for its readers and served as JSON for its tools.
//
//go:embed openapi.yaml
var openAPIYAML []byte

var openAPIJSON = sync.OnceValue(func() []byte {
	document, err := yaml.YAMLToJSON(openAPIYAML)
	if err != nil {
		panic(err) // it is part of the binary
	}
	return document
})

func openAPI(x *edge.Exchange) *api.Problem {
	x.Begin(http.StatusOK)
	x.Send(edge.JSONType, openAPIJSON())
	return nil
}
