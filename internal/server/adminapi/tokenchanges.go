package adminapi

import (
	"encoding/json"
	"errors"
	"net/http"

	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// A Resumption is the body of POST /v1/admin/tokens/resume. It has one of the two fields.
type Resumption struct {
	IDs []string `json:"ids,omitempty"`
	All bool     `json:"all,omitempty"`
}

// A Retirement is the body of POST /v1/admin/tokens/retire.
type Retirement struct {
	Secret string `json:"secret"`
}

func (s *Router) resumeTokens(r *http.Request) (any, error) {
	var asked Resumption
	err := json.NewDecoder(r.Body).Decode(&asked)
	switch {
	case err != nil || asked.All == (len(asked.IDs) > 0):
		return nil, api.Problemf(api.BadRequest, `No token was resumed: send either {"ids": [...]} or {"all": true}.`)
	case asked.All:
		err = s.tokens.ResumeAll(r.Context())
	default:
		err = s.tokens.Resume(r.Context(), asked.IDs)
	}
	if errors.Is(err, access.ErrUnknownToken) {
		return nil, api.Problemf(api.NotFound, "No token was resumed, since one of those IDs is unknown: take them from the list of tokens.")
	}
	if err == nil {
		s.server.Config().Logger.Info("tokens resumed", "ids", asked.IDs, "all", asked.All)
	}
	return nil, err
}

func (s *Router) retireToken(r *http.Request) (any, error) {
	var asked Retirement
	if err := json.NewDecoder(r.Body).Decode(&asked); err != nil || asked.Secret == "" {
		return nil, api.Problemf(api.BadRequest, `No token was retired: send {"secret": "..."} with the admin token that the nodes had before.`)
	}
	err := s.tokens.Retire(r.Context(), asked.Secret)
	if err == nil {
		s.server.Config().Logger.Info("first admin token retired")
	}
	return nil, err
}
