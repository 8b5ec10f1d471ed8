package identity

import (
	"context"
	"errors"
	"time"

	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/sigv4"
)

// A Token is a request's secret, which is empty if it has none and needs none.
type Token struct {
	Secret string
	source string
	// These stand in place of the secret, if the request is signed with it.
	signer    *access.Signer
	signature *sigv4.Signature

	// Lapsed is set if the request has been refused only because the token is no longer in force.
	Lapsed *Lapsed
	// besideJWT is set if the request has another service's JWT, which a later trust would make its token.
	besideJWT bool
}

// Lapsed says whose such a request is. Its agent may go on with another token, so it may cast doubt on that session, though it is allowed nothing.
type Lapsed struct {
	Caller       api.Caller
	MayBeRevoked bool // see access.Lapsed
}

func (t *Token) known(tokens *access.Store, now time.Time) *access.Grant {
	if t.signer != nil {
		return tokens.KnownBy(t.signer, now)
	}
	return tokens.Known(t.Secret, now)
}

func (t *Token) authenticate(ctx context.Context, tokens *access.Store, route Route, now time.Time) (*access.Grant, error) {
	switch {
	case t.signer != nil:
		return tokens.AuthenticateBy(ctx, t.signer, now)
	case route == ForWatchers:
		return tokens.LastKnown(ctx, t.Secret, now)
	}
	return tokens.Authenticate(ctx, t.Secret, now)
}

// anyone is the grant of a request that needs no token.
var anyone = &access.Grant{Admin: true}

func (r *Resolver) requiresToken(h *Head, s signs) bool {
	return r.RequiresToken(h.Peer.OnLoopback() && !s.elsewhere)
}

// findToken returns the one token among a head's claims.
func (r *Resolver) findToken(ctx context.Context, h *Head, c *claims, required bool, w Waiter) (Token, *api.Problem) {
	if c.secret.value == "" && c.jwt.value != "" {
		meant, err := r.isMeant(ctx, c.jwt.value, h.Route, w)
		if err != nil {
			return Token{}, api.ProblemOf(err)
		}
		if meant {
			c.secret = c.jwt
		}
	}
	if c.signature != nil && c.secret.value == "" {
		return r.signerOf(ctx, h, c.signature, required, w)
	}
	token, p := r.tokenOf(h, &c.secret, required)
	token.besideJWT = token.Secret == "" && c.jwt.value != ""
	return token, p
}

// isMeant does not wait on the operators' routes, which have no session and must work without a majority.
func (r *Resolver) isMeant(ctx context.Context, jwt string, route Route, w Waiter) (bool, error) {
	now := time.Now()
	if meant, settled := access.KnownMeant(r.Tokens, jwt, now); settled || route.isOperators() {
		return meant, nil
	}
	w.BeforeWait()
	return access.Meant(ctx, r.Tokens, jwt, now)
}

func (r *Resolver) tokenOf(h *Head, secret *claim, required bool) (Token, *api.Problem) {
	switch {
	case secret.contradicts != "":
		return Token{}, api.Problemf(api.BadRequest, "The request has different tokens in %s and in %s: send only one.", secret.source, secret.contradicts)
	case secret.value == "" && required:
		return Token{}, api.Problemf(api.Unauthorized, "This cluster needs a token: send it as a Bearer token, as the Basic password, or as /t/{token} before the path.")
	case secret.value == "":
		return Token{}, r.checkHost(h)
	}
	return Token{Secret: secret.value, source: secret.source}, nil
}

// LookUp returns what a token that Identify has accepted allows now, which may be long after its request's first byte.
func (r *Resolver) LookUp(ctx context.Context, t Token, route Route, w Waiter) (*access.Grant, *api.Problem) {
	grant, p := r.lookUpHere(ctx, t, route, w)
	if p == nil && route.isOperators() && !grant.Holds() { // some of those routes never check it against a fresh table
		if w.BeforeWait(); r.Tokens.EndedElsewhere(ctx, grant) {
			return nil, t.unknown()
		}
	}
	return grant, p
}

func (t *Token) unknown() *api.Problem {
	return api.Problemf(api.Unauthorized, "The token in %s is unknown or revoked: stop and ask your operator for a new one.", t.source)
}

func (r *Resolver) lookUpHere(ctx context.Context, t Token, route Route, w Waiter) (*access.Grant, *api.Problem) {
	if t.Secret == "" && t.signer == nil {
		return anyone, nil
	}
	now := time.Now()
	if grant := t.known(r.Tokens, now); grant != nil {
		return grant, nil
	}
	w.BeforeWait()
	restoring := r.Cluster.Restoring()
	grant, err := t.authenticate(ctx, r.Tokens, route, now)
	bad, isBad := errors.AsType[access.BadJWT](err)
	switch unknown, suspended := errors.Is(err, access.ErrUnknownToken), errors.Is(err, access.ErrSuspendedToken); {
	case (unknown || suspended || isBad) && restoring != nil && !route.isOperators():
		return nil, api.ProblemOf(restoring) // the restore may bring the token
	case isBad:
		return nil, api.Problemf(api.Unauthorized, "The JWT in %s %s: send a new one, or stop and ask your operator.", t.source, bad)
	case unknown:
		return nil, t.unknown()
	case suspended:
		return nil, api.Problemf(api.Unauthorized, "The token in %s is suspended since the cluster was restored or lost part of its log: stop and ask your operator to resume it.", t.source)
	case errors.Is(err, access.ErrExpiredToken):
		return nil, api.Problemf(api.Unauthorized, "The token in %s has expired: stop and ask your operator for a new one.", t.source)
	case err != nil:
		return nil, api.ProblemOf(err)
	}
	return grant, nil
}
