package adminapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// An IssuedToken is the answer to POST /v1/admin/tokens: the only place where
// a secret ever appears.
type IssuedToken struct {
	access.Token
	Secret string `json:"secret"`
}

// A TokenList is the answer to GET /v1/admin/tokens.
type TokenList struct {
	Tokens []access.Token `json:"tokens"`
}

// RemovalPattern is the route that removes a node.
const RemovalPattern = "DELETE /v1/cluster/nodes/{id}"

func (s *Router) mountAdmin() {
	s.MountJSON("GET /v1/cluster", func(*http.Request) (any, error) { return s.cfg.Status(), nil })
	s.MountJSON(RemovalPattern, s.removeNode)
	s.MountJSON("GET /v1/admin/tokens", s.listTokens)
	s.MountJSON("POST /v1/admin/tokens", s.issueToken)
	s.MountJSONWithin("DELETE /v1/admin/tokens/{id}", max(s.server.Config().Timeout, timing.RequestTimeout), s.revokeToken)
	s.MountJSONWithin("POST /v1/admin/tokens/retire", max(s.server.Config().Timeout, timing.RequestTimeout), s.retireToken)
	s.MountJSON("POST /v1/admin/tokens/resume", s.resumeTokens)
	s.MountJSON("GET /v1/admin/epochs", s.listEpochs)
	s.MountJSON("POST /v1/admin/epochs", s.beginEpoch)
	s.MountJSONWithin("DELETE /v1/admin/epochs/{number}", max(s.server.Config().Timeout, timing.RequestTimeout), s.retireEpoch)
	s.RestsOn(Basis{alwaysWanted: true}, "DELETE /v1/admin/tokens/{id}")
	s.RestsOn(Basis{Changed: Named, WithoutBarrier: true}, "POST /v1/admin/tokens") // see admitTrust
	s.RestsOn(Basis{Changed: Named}, "POST /v1/admin/tokens/retire")
	s.RestsOn(Basis{Changed: s.tokensChanged}, "POST /v1/admin/tokens/resume", "POST /v1/admin/epochs", "DELETE /v1/admin/epochs/{number}")
	// Not /cmdline: the admin token may have been given as a flag.
	s.mux.HandleFunc("/debug/pprof/", pprof.Index)
	s.mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	s.mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	s.mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}

// MountJSON is Mount for a function with the usual deadline. Its value is sent
// as JSON, nil as 204, and its error as a problem.
func (s *Router) MountJSON(pattern string, f func(*http.Request) (any, error)) {
	s.MountJSONWithin(pattern, s.server.Config().Timeout, f)
}

// MountJSONWithin is MountJSON with a deadline of its own. A server that stops waits for it no longer than for an agent's request.
func (s *Router) MountJSONWithin(pattern string, timeout time.Duration, f func(*http.Request) (any, error)) {
	s.handle(pattern, func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), timeout)
		defer cancel()
		defer context.AfterFunc(s.server.Running(), func() { time.AfterFunc(s.server.Config().Drain+s.server.Config().Timeout, cancel) })()
		var value any
		r, err := s.admit(r.WithContext(ctx))
		if err == nil {
			value, err = f(r)
		}
		switch {
		case err != nil:
			WriteProblem(w, err)
		case value == nil:
			w.WriteHeader(http.StatusNoContent)
		default:
			w.Header().Set("Content-Type", edge.JSONType)
			_ = json.NewEncoder(w).Encode(value)
		}
	})
}

// WriteProblem answers a mounted handler's request with the problem for err.
func WriteProblem(w http.ResponseWriter, err error) {
	p := api.ProblemOf(err)
	if edge.Retryable(p.Status) {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", edge.ProblemType)
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p)
}

func (s *Router) removeNode(r *http.Request) (any, error) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 31)
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "%.40q is not a node's number: take one from /v1/cluster.", r.PathValue("id"))
	}
	err = s.cfg.Remove(r.Context(), cluster.NodeID(id))
	switch {
	case errors.Is(err, consensus.ErrNoSuchNode):
		return nil, api.Problemf(api.NotFound, "There is no node %d: take a number from /v1/cluster.", id)
	case errors.Is(err, consensus.ErrTooFew):
		return nil, api.Problemf(api.BadRequest, "Without node %d there would be fewer nodes than replicas: add a node first.", id)
	}
	return nil, err
}

// ShareTokens has revocations reach the other nodes before they are acknowledged. Call it before Serve.
func (s *Router) ShareTokens(peers access.Peers, version func() cluster.Version) {
	s.tokens.Logger, s.tokens.Version = s.server.Config().Logger, version
	s.tokens.Join(peers)
}

// ReplaceAdminToken puts another token in the place of Config.AdminToken.
func (s *Router) ReplaceAdminToken(secret string) { s.tokens.ReplaceFirst(secret) }

func (s *Router) tokensChanged(r *http.Request, since Date) (bool, error) {
	return access.ChangedAfter(r.Context(), s.tokens, since.Position)
}

func (s *Router) listTokens(r *http.Request) (any, error) {
	tokens, err := s.tokens.List(r.Context())
	return TokenList{Tokens: tokens}, err
}

func (s *Router) issueToken(r *http.Request) (any, error) {
	var asked struct {
		access.Grant
		Session *string       `json:"session"`
		Trust   *access.Trust `json:"trust"`
	}
	dec := json.NewDecoder(r.Body)
	dec.DisallowUnknownFields()
	err := dec.Decode(&asked)
	grant := asked.Grant
	if asked.Session != nil {
		if grant.Session = *asked.Session; grant.Session == "" { // as an unset variable gives
			err = errors.New("the session is empty: name one, or leave it out for a token of all the holder's sessions")
		}
	}
	if err := s.CheckNames(r.Context(), slices.Concat([]string{grant.Holder, grant.Session}, grant.Read, grant.Write)...); err != nil {
		return nil, err
	}
	if err == nil {
		err = grant.Validate()
	}
	if err == nil && asked.Trust != nil {
		err = asked.Trust.Validate()
	}
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "No token was issued: %v.", err)
	}
	var token access.Token
	var secret string
	if asked.Trust != nil {
		ctx, refusal := s.admitTrust(r)
		if refusal != nil {
			return nil, refusal
		}
		token, err = s.tokens.Trust(ctx, grant, *asked.Trust)
	} else {
		token, secret, err = s.tokens.Issue(r.Context(), grant)
	}
	Note(r, "token", token.ID, "for", grant.Holder, "admin", grant.Admin)
	if err != nil {
		return nil, err
	}
	s.server.Config().Logger.Info("token issued", "id", token.ID, "holder", token.Holder)
	return IssuedToken{Token: token, Secret: secret}, nil
}

// admitTrust dates a trust, and returns its context. Nobody has the secret
// of a token that is issued late. But a late trust would undo the revocation of its twin.
func (s *Router) admitTrust(r *http.Request) (context.Context, error) {
	a := arrivalOf(r)
	if err := a.awaitLeader(r.Context()); err != nil {
		return nil, err
	}
	if err := s.dateByStamp(r); err != nil {
		return nil, err
	}
	if err := CheckDate(r, s.tokensChanged); err != nil {
		return nil, err
	}
	since, _ := SlowSince(r) // it may yet become slow, as it waits for the issuer
	earliest, refusal := a.commandEarliest, errOvertaken(r)
	return access.UnlessOvertaken(r.Context(), func(ordered readgate.Position) error {
		if ordered > since.Position && time.Since(earliest) > maxPrompt {
			return refusal
		}
		return nil
	}), nil
}

func (s *Router) revokeToken(r *http.Request) (any, error) {
	id := r.PathValue("id")
	err := s.tokens.Revoke(r.Context(), id)
	if errors.Is(err, access.ErrUnknownToken) {
		return nil, api.Problemf(api.NotFound, "No token has that ID: take one from the list of tokens.")
	}
	if err == nil {
		s.server.Config().Logger.Info("token revoked", "id", id)
	}
	return nil, err
}
