package cluster

import (
	"errors"
	"slices"
	"strings"

	"readgate/internal/net/wire"
)

// Naming says what names a request's session, besides the URL, Agent-Session and the token.
// It is the cluster's, because a node that named one agent's session differently would judge it by other reads.
type Naming struct {
	// A session can also be named by this header, cookie or query parameter.
	Header, Cookie, Query string
	From                  SessionSource
	// Changes counts the changes of the others. A name that rests on them is good only under the same count.
	Changes uint64
}

// A SessionSource says what names the session of a request that names none itself.
type SessionSource uint8

// The sources of a session's name.
const (
	FromRequest       SessionSource = iota // nothing does
	FromAddress                            // the client's IPv4 address
	FromCertificate                        // the client's certificate, if the node has verified one
	FromIPv6Address                        // the client's IPv6 address
	FromEitherAddress                      // whichever of the two it comes from, on the operator's word that no agent has both
)

// SourceNames is in the order of the sources.
var SourceNames = []string{"request", "address", "certificate", "ipv6-address", "either-address"}

// The names of the rules that make up Naming. They have no entry in Defaults, and stay
// unstored until they are chosen, so the first node that is given one brings it to all.
const (
	SessionHeader = "session-header"
	SessionCookie = "session-cookie"
	SessionQuery  = "session-query"
	SessionFrom   = "session-from"
)

// Fields implements wire.Message.
func (n *Naming) Fields(c *wire.Codec) {
	c.String(&n.Header)
	c.String(&n.Cookie)
	c.String(&n.Query)
	wire.Int(c, &n.From)
	wire.Int(c, &n.Changes)
}

const maxFieldNameBytes = 128

// fieldRule is the rule for the name of a header, cookie or parameter, which may have none of some characters.
func fieldRule(name, forbidden string, field func(*Naming) *string) rule {
	return rule{name, func(s *Settings) string { return *field(&s.Rules.Naming) }, func(s *Settings, text string) error {
		if len(text) > maxFieldNameBytes || strings.ContainsAny(text, forbidden) {
			return errors.New("give only the name, of at most 128 bytes, or nothing for none")
		}
		*field(&s.Rules.Naming) = text
		return nil
	}}
}

var (
	sessionHeaderRule = fieldRule(SessionHeader, ": \t\r\n", func(n *Naming) *string { return &n.Header })
	sessionCookieRule = fieldRule(SessionCookie, "=; \t\r\n", func(n *Naming) *string { return &n.Cookie })
	sessionQueryRule  = fieldRule(SessionQuery, "\r\n", func(n *Naming) *string { return &n.Query })
	sessionFromRule   = rule{SessionFrom, func(s *Settings) string { return SourceNames[s.Rules.Naming.From] }, func(s *Settings, text string) error {
		i := slices.Index(SourceNames, text)
		if i < 0 {
			return errors.New("choose one of " + strings.Join(SourceNames, ", "))
		}
		s.Rules.Naming.From = SessionSource(i)
		return nil
	}}
)
