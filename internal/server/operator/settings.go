package operator

import (
	"encoding/json"
	"net/http"

	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// Changed is the answer to a change of the cluster's settings.
type Changed struct {
	Before cluster.Choices `json:"before"`
	After  cluster.Choices `json:"after"`
}

func (o *routes) changeSettings(r *http.Request) (any, error) {
	var choices cluster.Choices
	if err := json.NewDecoder(r.Body).Decode(&choices); err != nil {
		return nil, api.Problemf(api.BadRequest, `Send the settings as one object of strings, such as {"read-scope": "commit"}.`)
	}
	before, err := o.Settings(r.Context())
	if err != nil {
		return nil, err
	}
	if _, err := before.With(choices); err != nil {
		return nil, api.Problemf(api.BadRequest, "No setting was changed: %v.", err)
	}
	ctx, cancel := httpapi.WhileWanted(r)
	defer cancel()
	after, err := o.node.Choose(ctx, choices)
	return Changed{before.Stored(), after.Stored()}, err
}

func (o *routes) observed(r *http.Request) (any, error) { return o.Observed(r.Context()) }
