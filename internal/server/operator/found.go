package operator

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/storage/archive"
)

// FoundPath takes a POST of a Founding, and answers with a Founded. Like VouchPath it works while the cluster has no leader.
const FoundPath = "/v1/admin/found"

// DefaultReplicas is the number of copies that a cluster keeps, unless it is founded with another.
const DefaultReplicas = 3

// A Founding is what an operator has chosen for a new cluster. A zero field stands for the default.
type Founding struct {
	Replicas int             `json:"replicas,omitempty"`
	Choices  cluster.Choices `json:"settings,omitempty"`
	// Backup is the header of the backup that the cluster is to be restored from.
	Backup *archive.Header `json:"backup,omitempty"`
}

// Settings returns the new cluster's. A choice beats the backup, which beats the default.
func (f Founding) Settings() (cluster.Settings, error) {
	settings, choices := cluster.Settings{Replicas: cmp.Or(f.Replicas, DefaultReplicas)}, cluster.Defaults()
	if f.Replicas < 0 {
		return settings, fmt.Errorf("a cluster cannot have %d replicas", f.Replicas)
	}
	if f.Backup != nil {
		Await(&settings, *f.Backup)
		maps.Copy(choices, f.Backup.Settings)
	}
	maps.Copy(choices, f.Choices)
	return settings.With(choices)
}

// Founded is the answer to a Founding.
type Founded struct {
	// Now is false if the cluster had been founded before, and the request changed nothing.
	Now bool `json:"now"`
}

func (o *routes) found(r *http.Request) (any, error) {
	const maxBodyBytes = 64 << 10
	var f Founding
	decoder := json.NewDecoder(io.LimitReader(r.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&f); err != nil && !errors.Is(err, io.EOF) {
		return nil, api.Problemf(api.BadRequest, `Send nothing, or JSON such as {"replicas": 3, "settings": {"read-scope": "commit"}}: %v.`, err)
	}
	settings, err := f.Settings()
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "Nothing was founded: %v.", err)
	}
	switch err := o.node.Found(r.Context(), consensus.Founding{Settings: settings, Chosen: f.Replicas != 0 || len(f.Choices) > 0 || f.Backup != nil}); {
	case err == nil, errors.Is(err, consensus.ErrFounded):
		return Founded{Now: err == nil}, nil
	case errors.Is(err, consensus.ErrOtherSettings):
		return nil, api.Problemf(api.BadRequest, "Nothing was founded, since %v: give none, or the same.", err)
	case errors.Is(err, consensus.ErrNotHeard):
		return nil, api.Problemf(readgate.Unavailable, "The cluster cannot be founded yet: this node does not hear from node 0.")
	default:
		return nil, api.Problemf(readgate.Unavailable, "The cluster cannot be founded yet: %v.", err)
	}
}
