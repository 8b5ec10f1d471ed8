package operator

import (
	"encoding/json"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/observe"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/monitor"
	"readgate/internal/server/waste"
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
	if err := o.server.CheckNames(r.Context(), choices.Flags()...); err != nil {
		return nil, err
	}
	before, err := o.Settings(r.Context())
	if err != nil {
		return nil, err
	}
	if err := choices.Check(); err != nil {
		return nil, api.Problemf(api.BadRequest, "No setting was changed: %v.", err)
	}
	if zone := choices[cluster.LeaderZone]; zone != "" && !slices.ContainsFunc(o.node.Map().Nodes, func(n cluster.Node) bool { return n.Zone == zone }) {
		return nil, api.Problemf(api.BadRequest, "No node is in zone %q, so no setting was changed: readgate cluster status shows the zones.", zone)
	}
	if err := before.CheckRenaming(choices); err != nil && r.URL.Query().Get("agents-have-stopped") != "true" {
		return nil, api.Problemf(readgate.PreconditionFailed, "No setting was changed, because %v.", err)
	}
	adminapi.Note(r, "settings", choices.Flags())
	after, err := o.node.Choose(r.Context(), choices)
	return Changed{before.Stored(), after.Stored()}, err
}

// Observed is the answer to a GET of ObservedPath.
type Observed struct {
	observe.Report
	// Waste ranks the shards. Unlike the rest, it is kept by the nodes that served the commits, and lacks the Silent ones' share.
	Waste  waste.Report     `json:"waste"`
	Silent []cluster.NodeID `json:"silent,omitempty"`
}

func (o *routes) observed(r *http.Request) (any, error) {
	report, err := o.Observed(r.Context())
	if err != nil {
		return nil, err
	}
	answer := Observed{Report: report}
	answer.Waste, answer.Silent = monitor.ObservedWaste(r.Context(), o.node, report.Version)
	return answer, nil
}
