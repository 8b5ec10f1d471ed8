package identity

// An S3 client has an access key, which names its session, and a secret, which is its token. It sends only a signature of that.

import (
	"context"
	"errors"
	"regexp"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/sigv4"
)

// ClockSkew is the code of an S3 request whose time is far from the node's.
const ClockSkew readgate.Code = "clock_skew"

// fleetsKey matches the access keys of AWS, and MinIO's default. A fleet that was moved here with one would share a session.
var fleetsKey = regexp.MustCompile(`^(A[KS]IA[A-Z0-9]{16}|minioadmin)$`)

func badSignature(code readgate.Code, err error) *api.Problem {
	p := api.Problemf(code, "The request was refused, because %v.", err)
	if errors.Is(err, sigv4.ErrSkew) {
		p.Code = ClockSkew
	}
	return p
}

// readSignature comes after all other claims. An SDK must have an access key, so that yields to any other name,
// and like a user name it is ignored where a proxy's credentials or the connection name the session.
func (r *Resolver) readSignature(h *Head, c *claims, from cluster.SessionSource) *api.Problem {
	var err error
	if c.signature, err = sigv4.Parse(h.Header, h.URL.Query); err != nil {
		return badSignature(api.BadRequest, err)
	}
	if token := c.signature.SecurityToken; token != "" && r.Tokens.Resembles(token) {
		c.secret.add("the session token", token)
	}
	if key := c.signature.AccessKey; c.session.value == "" && !h.URL.ForProxy && from == cluster.FromRequest && !fleetsKey.MatchString(key) {
		c.session.add("the access key", key)
	}
	return nil
}

// signerOf returns the token with which a request is signed. Where none is required, any other secret stands for none.
func (r *Resolver) signerOf(ctx context.Context, h *Head, signature *sigv4.Signature, required bool, w Waiter) (Token, *api.Problem) {
	now := time.Now()
	if err := signature.Cover(h.Header, h.URL.SignedPath, h.URL.Query); err != nil {
		return Token{}, badSignature(api.Unauthorized, err)
	}
	signer, known := r.Tokens.KnownSigner(signature, required, now)
	if !known {
		var err error
		w.BeforeWait()
		signer, err = r.Tokens.FindSigner(ctx, signature, now)
		if w.Waited(now); err != nil {
			return Token{}, api.ProblemOf(err)
		}
	}
	switch {
	case signer != nil:
		if err := signature.CheckTime(now); err != nil {
			return Token{}, badSignature(api.Unauthorized, err)
		}
		return Token{signer: signer, signature: signature, source: "the secret access key"}, nil
	case required:
		return Token{}, api.Problemf(api.Unauthorized, "The request is not signed with a token of this cluster: make your token the secret access key, "+
			"and if it is from before a restore or an upgrade, the session token (AWS_SESSION_TOKEN) as well.")
	case r.AnswersTo(h.URL.Endpoint):
		return Token{}, nil
	}
	return Token{}, r.checkHost(h)
}

// Chunks returns the checker of a streamed body's signatures, or nil unless a signature is what proves the token.
func (t *Token) Chunks() *sigv4.Chain {
	if t.signer == nil {
		return nil
	}
	return t.signature.Chain(&t.signer.Signer)
}
