package httpapi

import (
	_ "embed" // for the document
	"net/http"

	"sigs.k8s.io/yaml"

	"readgate/internal/server/api"
)

// The document is kept as YAML for its readers and served as JSON for its tools.
//
//go:embed openapi.yaml
var openAPIYAML []byte

func openAPIJSON() []byte {
	document, err := yaml.YAMLToJSON(openAPIYAML)
	if err != nil {
		panic(err) // it is part of the binary
	}
	return document
}

func (x *exchange) openAPI() *api.Problem {
	x.begin(http.StatusOK)
	x.send(jsonType, x.server.openAPI())
	return nil
}
