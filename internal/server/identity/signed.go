package identity

// An S3 client has an access key, which names its session, and a secret, which is its token. It sends only a signature of that.

import (
	"context"
	"errors"
	"regexp"
	"time"

	"readgate"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/sigv4"
)

// ClockSkew is the code of an S3 request whose time is far from the node's.
const ClockSkew readgate.Code = "clock_skew"

// fleetsKey matches the access keys of AWS, and MinIO's default. A fleet that was moved here with one would share a session.
var fleetsKey = regexp.MustCompile(`^(A[KS]IA[A-Z0-9]{16}|minioadmin)$`)

const (
	// Either step by itself would split some agents over two sessions, or put a fleet in one, so each comes with its condition.
	twoNamesAdvice = "The request names different sessions in %s and in the access key. If the first is this agent's name in all its requests, use the access key AKIAAAAAAAAAAAAAAAAA, which names none. " +
		"Name the session after the key, by /s/{session} in the endpoint, only if no other agent has that key and this one has that name by HTTP and MCP too."
	noKeyAdvice = "The request names no session: set the access key ID to a name that only this agent uses, such as its task's. A key from AWS or MinIO does not count, since a fleet shares it."
	// Where connections name sessions, a fleet is likely to have one key.
	keyAloneAdvice = "Neither the connection nor an access key alone names a session here: put /s/{session} in the endpoint, with a name that only this agent uses, and make that the access key too."
	// The node cannot tell whether a signature is by one of those tokens, or by none.
	sealedAdvice = "The signature is wrong, or cannot be checked: what checks some tokens' signatures is sealed under an earlier admin token, which no node has. " +
		"Make your token the session token (AWS_SESSION_TOKEN) as well, or ask your operator to run `readgate token retire` with a file that has that admin token, or to issue you a new token."
)

func badSignature(code readgate.Code, err error) *api.Problem {
	p := api.Problemf(code, "The request was refused, because %v.", err)
	if errors.Is(err, sigv4.ErrSkew) {
		p.Code = ClockSkew
	}
	return p
}

// readSignature comes after all other claims.
func (r *Resolver) readSignature(h *Head, c *claims) *api.Problem {
	s := c.signature
	hasToken := r.Tokens.Resembles(s.SecurityToken)
	if s.Presigned() {
		if hasToken || h.URL.Token != "" {
			return api.Problemf(api.Unauthorized, "This presigned URL has a token in it, and so gives the token away: hand it to nobody, and sign with a token as the secret access key alone, "+
				"with no session token and no /t/ in the endpoint. A token from before a restore cannot do that, so have a new one issued.")
		}
		if err := s.CheckTime(time.Now()); err != nil {
			return badSignature(api.Unauthorized, err)
		}
	} else if hasToken {
		c.secret.add("the session token", s.SecurityToken)
	}
	if !fleetsKey.MatchString(s.AccessKey) {
		c.key, c.signedName = s.AccessKey, true
	}
	return nil
}

// bySignatureAlone reports whether the request has a presigned URL, and its sender no token of its own.
func (c *claims) bySignatureAlone() bool {
	return c.signature != nil && c.signature.Presigned() && c.secret.value == ""
}

// signerOf returns the token with which a request is signed. Where none is required, another secret may stand for none.
func (r *Resolver) signerOf(ctx context.Context, h *Head, signature *sigv4.Signature, required bool, w Waiter) (Token, *api.Problem) {
	now := time.Now()
	if err := signature.Cover(h.Header, h.URL.SignedPath, h.URL.Query); err != nil {
		return Token{}, badSignature(api.Unauthorized, err)
	}
	signer, known := r.Tokens.KnownSigner(signature, h.Peer.signer, required, now)
	if !known {
		var err error
		w.BeforeWait()
		if signer = access.LikelySigner(r.Tokens, signature); signer == nil {
			signer, err = r.Tokens.FindSigner(ctx, signature, h.Peer.searcher(), now)
		}
		h.Peer.misSigned = signer == nil && (err == nil || h.Peer.misSigned)
		if err != nil {
			return Token{}, api.ProblemOf(err)
		}
	}
	switch {
	case signer != nil:
		h.Peer.signer = signer
		if err := signature.CheckTime(now); err != nil {
			return Token{}, badSignature(api.Unauthorized, err)
		}
		return Token{signer: signer, signature: signature, source: "the secret access key"}, nil
	case (required || !r.Tokens.StandsForNone(signature)) && r.Tokens.LacksKey():
		return Token{}, api.Problemf(api.Unauthorized, sealedAdvice)
	case required:
		return Token{}, api.Problemf(api.Unauthorized, "The request is not signed with a token of this cluster: make your token the secret access key, "+
			"and if it is from before a restore or an upgrade, the session token (AWS_SESSION_TOKEN) as well.")
	case !r.Tokens.StandsForNone(signature):
		return Token{}, api.Problemf(api.Unauthorized, "The request is not signed with a token of this cluster, which has tokens: make your token the secret access key, "+
			"and if it is from before a restore or an upgrade, the session token (AWS_SESSION_TOKEN) as well. If you have no token, use the secret %s.", access.NoSecret)
	case r.AnswersTo(h.URL.Endpoint):
		return Token{signature: signature}, nil
	}
	return Token{signature: signature}, r.checkHost(h)
}

// Signature returns that of an S3 request which has no token but the one that it is signed with, if any. Otherwise it returns nil.
func (t *Token) Signature() *sigv4.Signature { return t.signature }

// Chunks returns the checker of a streamed body's signatures, or nil unless a signature is what proves the token.
func (t *Token) Chunks() *sigv4.Chain {
	if t.signer == nil {
		return nil
	}
	return t.signature.Chain(&t.signer.Signer)
}
