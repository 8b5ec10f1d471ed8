package adminapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"readgate"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// An EpochList is the answer to GET /v1/admin/epochs.
type EpochList struct {
	Epochs []access.Epoch `json:"epochs"`
}

// A NewEpoch is the body of POST /v1/admin/epochs, and with its number the answer.
type NewEpoch struct {
	Number  readgate.Epoch `json:"number,omitempty"`
	Holders []string       `json:"holders"`
	// AgentsHaveStopped is the operator's word that no agent is running which has used an earlier token of these holders.
	AgentsHaveStopped bool `json:"agents_have_stopped,omitempty"`
}

// FullName is access.Store.FullName.
func (s *Router) FullName(ctx context.Context, session string) (string, error) {
	return s.tokens.FullName(ctx, session)
}

// HasHadEpochs is access.Store.HasHadEpochs.
func (s *Router) HasHadEpochs(ctx context.Context) (bool, error) { return s.tokens.HasHadEpochs(ctx) }

func (s *Router) listEpochs(r *http.Request) (any, error) {
	epochs, err := s.tokens.Epochs(r.Context())
	return EpochList{epochs}, err
}

func (s *Router) beginEpoch(r *http.Request) (any, error) {
	var asked NewEpoch
	err := json.NewDecoder(r.Body).Decode(&asked)
	if err == nil && (len(asked.Holders) == 0 || asked.Number != 0) {
		err = errors.New(`send {"holders": [...]} with one holder at least, and no number`)
	}
	if err := s.CheckNames(r.Context(), asked.Holders...); err != nil {
		return nil, err
	}
	for i := 0; err == nil && i < len(asked.Holders); i++ {
		err = access.ValidateHolder(asked.Holders[i])
	}
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "No epoch was begun: %v.", err)
	}
	if asked.Number, err = s.tokens.BeginEpoch(r.Context(), asked.Holders, asked.AgentsHaveStopped); err == nil {
		s.server.Config().Logger.Info("epoch begun", "epoch", asked.Number, "holders", asked.Holders)
	}
	return asked, err
}

// retireEpoch drops the tombstones only once no token can ask for them.
func (s *Router) retireEpoch(r *http.Request) (any, error) {
	number, err := strconv.ParseUint(r.PathValue("number"), 10, 16)
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "%.40q is not an epoch's number: take one from the list of epochs.", r.PathValue("number"))
	}
	epoch := readgate.Epoch(number)
	if err := s.tokens.RetireEpoch(r.Context(), epoch); err != nil {
		return nil, err
	}
	s.server.Config().Logger.Info("epoch retired", "epoch", epoch)
	if s.server.Config().Gateway.DropEpoch(r.Context(), epoch) != nil {
		return nil, api.Problemf(readgate.Unavailable, "Epoch %d is retired, but its tombstones may not all have been dropped: send the same request again.", epoch)
	}
	return nil, nil
}
