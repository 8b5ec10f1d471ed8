package httpapi

import (
	"bytes"
	"encoding/base64"
	"net/url"
	"strings"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

const inURL, sessionHeader = "the URL", "Agent-Session"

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

// identify finds out who sent the request, and for which session.
func (x *exchange) identify() *api.Problem {
	cfg := &x.server.cfg
	required := cfg.Tokens.requiresToken(x.fromLoopback())
	naming, p := x.naming()
	if p != nil {
		return p
	}
	var secret, session claim
	if p := x.readClaims(&secret, &session, &naming, required); p != nil {
		return p
	}
	grant, p := x.authenticate(&secret, required)
	if p != nil {
		return p
	}
	session.add("the token", grant.Session)
	if session.value == "" && naming.From != cluster.FromRequest {
		session.add("the connection", x.connectionsSession(naming.From))
	}
	c := &x.caller
	if c.Named = gateway.NamedBy(&naming); session.source == inURL || session.source == sessionHeader || grant.Session != "" {
		c.Named = 0 // these name the session under any naming
	}
	if heard := x.server.renamings.heardOf(naming.Changes); (c.Named != 0 || session.contradicts != "") && x.mayRepeatFromBefore(heard) {
		return api.Problemf(readgate.Unavailable, "The cluster has changed how it names sessions while a proxy held this request, so it may or may not have been applied: read again before you repeat it.")
	}
	if session.contradicts != "" {
		return api.Problemf(api.AmbiguousSession, "The request names different sessions in %s and in %s: name only one.", session.source, session.contradicts)
	}
	if session.value != "" {
		if !access.ValidSession(session.value) {
			return api.Problemf(api.BadName, "The session's name in %s must be at most %d bytes of UTF-8 without control characters: use an ASCII name, or percent-encode it in /s/{session}.",
				session.source, readgate.MaxNameBytes)
		}
		c.Session = grant.Qualify(session.value)
	}
	c.Gateway, c.Grant, c.Scope = cfg.Gateway, grant, grant.ScopeOr(readgate.ScopeOfCluster)
	c.LinkPrefix, c.HungUp = x.target.base, x.conn.left
	c.ProxyKey = x.proxyKey()
	return nil
}

// readClaims gathers the token and the session's name from wherever they are.
func (x *exchange) readClaims(secret, session *claim, naming *cluster.Naming, tokenRequired bool) *api.Problem {
	name, p := unescape(x.target.session)
	if p != nil {
		return p
	}
	session.add(inURL, name)
	token, p := unescape(x.target.token)
	if p != nil {
		return p
	}
	secret.add(inURL, token)

	if p := x.readCredentials(secret, session, naming.From, tokenRequired); p != nil {
		return p
	}
	for _, header := range [...]string{sessionHeader, naming.Header} {
		if header == "" {
			continue
		}
		for _, value := range x.req.Header.PeekAll(header) {
			session.add(header, string(value))
		}
	}
	if naming.Query != "" {
		name, p := parameter(x.target.query, naming.Query)
		if p != nil {
			return api.Problemf(api.AmbiguousSession, "%s", p.Detail)
		}
		if name != "" {
			session.add("the query", name)
			x.caller.LinkQuery = "&" + strings.ReplaceAll(url.Values{naming.Query: {name}}.Encode(), "+", "%20")
		}
	}
	if naming.Cookie != "" {
		for key, value := range x.req.Header.Cookies() {
			if string(key) == naming.Cookie {
				session.add("the cookie", string(value))
			}
		}
	}
	return nil
}

// readCredentials takes the token from a password, and the session from a user name.
//
// Agents send keys and passwords that are meant for other services, or for none. Only
// what looks like ours, or has to be, is judged. Likewise, where this node is the agent's proxy
// or the connection names the session, the agent's own user name is the one that its whole
// fleet had for the service that was here before. That holds also before the proxy's
// credentials have come, since some clients send those only when they are asked.
func (x *exchange) readCredentials(secret, session *claim, from cluster.SessionSource, tokenRequired bool) (p *api.Problem) {
	addUser := func(source, user, password string) {
		if user != "" && x.needsSession() && strings.Contains(password, ":") && !x.server.tokens.Resembles(password) { // it may be the rest of the name
			p = api.Problemf(api.AmbiguousSession, "With a second colon it is not clear where %s ends: leave colons out of it and of the password, or name the session in /s/{session}.", source)
		}
		session.add(source, user)
	}
	addSecret := func(source, password string, mustBeOurs bool) {
		if password != "" && (mustBeOurs || x.server.tokens.Resembles(password)) {
			secret.add(source, password)
		}
	}
	proxied := x.target.authority != ""
	if proxied {
		proxyUser, proxyPassword := parseAuthorization(x.proxyAuthorization())
		addUser("the proxy's user name", proxyUser, proxyPassword)
		addSecret("the proxy's credentials", proxyPassword, tokenRequired && secret.value == "")
	}
	mustBeOurs := tokenRequired && secret.value == "" && !proxied
	for _, value := range x.req.Header.PeekAll("Authorization") {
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

func (x *exchange) authenticate(secret *claim, required bool) (*access.Grant, *api.Problem) {
	switch {
	case secret.contradicts != "":
		return nil, api.Problemf(api.BadRequest, "The request has different tokens in %s and in %s: send only one.", secret.source, secret.contradicts)
	case secret.value == "" && required:
		return nil, api.Problemf(api.Unauthorized, "This cluster needs a token: send it as a Bearer token, as the Basic password, or as /t/{token} before the path.")
	case secret.value == "":
		return x.server.anyone, x.checkHost()
	}
	x.token = *secret
	return x.lookUpToken()
}
