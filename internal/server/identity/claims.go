package identity

import (
	"bytes"
	"encoding/base64"
	"net/url"
	"strings"

	"readgate/internal/core/cluster"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/sigv4"
	"readgate/internal/server/urltext"
)

const inURL, inKey, sessionHeader = "the URL", "the access key", "Agent-Session"

// A claim is a value that a request may state in several places, which must agree.
type claim struct {
	value       string
	source      string
	contradicts string // a source that gave another value
}

func (c *claim) add(source, value string) {
	switch {
	case value == "" || value == c.value:
	case c.value == "":
		c.value, c.source = value, source
	default:
		c.contradicts = source
	}
}

// claims are what a head says of its sender.
type claims struct {
	secret, session claim
	// jwt is one that was sent where a token may be, and need not. It is the secret if it is meant for this cluster.
	jwt claim
	// A client must have an access key, also if it does not know that it names a session. So unlike
	// the others it does not take the place of the connection's name; see settleName.
	key        string
	linkQuery  string           // see api.Caller
	signature  *sigv4.Signature // of an S3 request
	signedName bool             // the signature covers a name of the session
}

// addName adds a name of the session that is in a header, or with none in the URL.
func (c *claims) addName(source, header, name string) {
	c.session.add(source, name)
	c.signedName = c.signedName || name != "" && c.signature != nil && (header == "" || c.signature.Covers(header))
}

// readClaims gathers the token and the session's name from wherever they are.
func (r *Resolver) readClaims(h *Head, c *claims, naming *cluster.Naming, tokenRequired bool) *api.Problem {
	if h.URL.SignedPath != "" {
		var err error
		if c.signature, err = sigv4.Parse(h.Header, h.URL.Query); err != nil {
			return badSignature(api.BadRequest, err)
		}
	}
	name, p := urltext.Unescape(h.URL.Session)
	if p != nil {
		return p
	}
	c.addName(inURL, "", name)
	token, p := urltext.Unescape(h.URL.Token)
	if p != nil {
		return p
	}
	c.secret.add(inURL, token)

	if p := r.readCredentials(h, c, naming.From, tokenRequired); p != nil {
		return p
	}
	for _, header := range [...]string{sessionHeader, naming.Header} {
		if header == "" {
			continue
		}
		for _, value := range h.Header.PeekAll(header) {
			c.addName(header, header, string(value))
		}
	}
	if naming.Query != "" {
		name, p := urltext.Parameter(h.URL.Query, naming.Query)
		if p != nil {
			return api.Problemf(api.AmbiguousSession, "%s", p.Detail)
		}
		if name != "" {
			c.addName("the query", "", name)
			c.linkQuery = "&" + strings.ReplaceAll(url.Values{naming.Query: {name}}.Encode(), "+", "%20")
		}
	}
	if naming.Cookie != "" {
		for _, value := range h.cookies(naming.Cookie) {
			c.addName("the cookie", "Cookie", value)
		}
	}
	if c.signature != nil {
		return r.readSignature(h, c)
	}
	return nil
}

// cookies is a function of its own because its loop moves all that it uses to the heap.
func (h *Head) cookies(name string) (values []string) {
	for key, value := range h.Header.Cookies() {
		if string(key) == name {
			values = append(values, string(value))
		}
	}
	return values
}

// readCredentials takes the token from a password, and the session from a user name.
//
// Agents send keys and passwords that are meant for other services, or for none. Only
// what looks like ours, or has to be, is judged. Likewise, where this node is the agent's proxy
// or the connection names the session, the agent's own user name is the one that its whole
// fleet had for the service that was here before. That holds also before the proxy's
// credentials have come, since some clients send those only when they are asked.
func (r *Resolver) readCredentials(h *Head, c *claims, from cluster.SessionSource, tokenRequired bool) (p *api.Problem) {
	addUser := func(source, user, password string) {
		if user != "" && h.Route == ForAgents && strings.Contains(password, ":") && !r.Tokens.Resembles(password) { // it may be the rest of the name
			p = api.Problemf(api.AmbiguousSession, "With a second colon it is not clear where %s ends: leave colons out of it and of the password, or name the session in /s/{session}.", source)
		}
		c.session.add(source, user)
	}
	addSecret := func(source, password string, mustBeOurs bool) {
		if password != "" && (mustBeOurs || r.Tokens.Resembles(password)) {
			c.secret.add(source, password)
		} else if access.MayBeMeant(password) {
			c.jwt.add(source, password)
		}
	}
	proxied := h.URL.ForProxy
	if proxied {
		proxyUser, proxyPassword := parseAuthorization(h.ProxyAuthorization())
		addUser("the proxy's user name", proxyUser, proxyPassword)
		addSecret("the proxy's credentials", proxyPassword, tokenRequired && c.secret.value == "")
	}
	mustBeOurs := tokenRequired && c.secret.value == "" && !proxied
	for _, value := range h.Header.PeekAll("Authorization") {
		user, password := parseAuthorization(value)
		if !proxied && from == cluster.FromRequest {
			addUser("the Basic user name", user, password)
		}
		addSecret("the Authorization header", password, mustBeOurs)
	}
	return p
}

// parseAuthorization returns a Bearer token as a password without a user.
func parseAuthorization(value []byte) (user, password string) {
	scheme, credentials, _ := bytes.Cut(value, []byte(" "))
	credentials = bytes.TrimSpace(credentials)
	if bytes.EqualFold(scheme, []byte("Bearer")) {
		return "", string(credentials)
	}
	if bytes.EqualFold(scheme, []byte("Basic")) {
		if pair, err := base64.StdEncoding.AppendDecode(nil, credentials); err == nil {
			user, password, _ = strings.Cut(string(pair), ":")
		}
	}
	return user, password
}
