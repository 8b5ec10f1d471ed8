package cluster

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"readgate/internal/base/networks"
	"readgate/internal/net/wire"
)

// Naming says what names a request's session, besides the URL, Agent-Session and the token.
// It is the cluster's, because a node that named one agent's session differently would judge it by other reads.
type Naming struct {
	// A session can also be named by this header, cookie or query parameter.
	Header, Cookie, Query string
	From                  SessionSource
	// Networks are those in which the operator says that each agent has one address, of its own.
	// Fields leaves them out, since format 6 had none; the map codes them apart.
	Networks networks.List
	// Changes counts the changes of those five. A name that rests on them is good only under the same count.
	Changes uint64
	Origin  NamingOrigin
}

// MayRename reports whether a change to next can give a running agent's session another name, and so part it from its reads.
//
// The names in a request must agree, so a further one renames nobody, unless it takes the place of the connection's.
// To take one away counts, since a later change could add another. Networks only say whether an address is a name at all.
func (n *Naming) MayRename(next Naming) bool {
	field := func(from, to string) bool { return from != to && (from != "" || n.From != FromRequest) }
	source := n.From != next.From && (!n.From.IsAddress() || !next.From.IsAddress())
	return source || field(strings.ToLower(n.Header), strings.ToLower(next.Header)) || field(n.Cookie, next.Cookie) || field(n.Query, next.Query)
}

// CheckRenaming refuses choices that may rename sessions. They need an operator's word.
func (s Settings) CheckRenaming(choices Choices) error {
	next, err := s.With(choices)
	if err == nil && s.Rules.Naming.Origin != NamingUnknown && s.Rules.Naming.MayRename(next.Rules.Naming) {
		return errors.New("this change of the --session- settings can give a running agent's session another name, and its stale commits would then be accepted: " +
			"stop every agent whose session is not named by /s/{session}, Agent-Session or its token, and add --agents-have-stopped")
	}
	return err
}

// A SessionSource says what names the session of a request that names none itself.
type SessionSource uint8

// The sources of a session's name.
const (
	FromRequest     SessionSource = iota // nothing does
	FromAddress                          // the client's address, if it lies in the naming's Networks
	FromCertificate                      // the client's certificate, if the node has verified one
)

// SourceNames is in the order of the sources. The last two mean "address": the logs and backups of format 6 have them.
var SourceNames = []string{"request", "address", "certificate", "ipv6-address", "either-address"}

// IsAddress reports whether the source is the client's address.
func (s SessionSource) IsAddress() bool { return s != FromRequest && s != FromCertificate }

// A NamingOrigin says where a cluster has its naming from.
//
// Up to format 5 each node named sessions by its own flags, so there a flag that is left out says as much as
// one that is given. A node that took over another's naming would part its agents from their reads.
type NamingOrigin uint8

// The origins, in the order in which a cluster passes through them.
const (
	NamingUnknown  NamingOrigin = iota // no node has said yet, and none serves agents
	NamingOfNodes                      // the flags of the first node to start, which every node must have
	NamingOfChoice                     // the founder or a later change, so that no node needs flags
)

// The names of the rules that make up Naming. They have no entry in Defaults.
const (
	SessionHeader   = "session-header"
	SessionCookie   = "session-cookie"
	SessionQuery    = "session-query"
	SessionFrom     = "session-from"
	SessionNetworks = "session-networks"
)

// Fields implements wire.Message.
func (n *Naming) Fields(c *wire.Codec) {
	c.String(&n.Header)
	c.String(&n.Cookie)
	c.String(&n.Query)
	wire.Int(c, &n.From)
	wire.Int(c, &n.Changes)
	wire.Int(c, &n.Origin)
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
			return errors.New("choose request, address or certificate")
		}
		s.Rules.Naming.From = SessionSource(i)
		return nil
	}}
	sessionNetworksRule = rule{SessionNetworks, func(s *Settings) string { return string(s.Rules.Naming.Networks) }, func(s *Settings, text string) error {
		s.Rules.Naming.Networks = networks.List(text)
		return s.Rules.Naming.Networks.Validate()
	}}
)

var namingRules = []rule{sessionHeaderRule, sessionCookieRule, sessionQueryRule, sessionFromRule, sessionNetworksRule}

// SplitNaming returns the choices that are of the naming, and the rest.
func (ch Choices) SplitNaming() (naming, rest Choices) {
	naming, rest = Choices{}, maps.Clone(ch)
	for _, r := range namingRules {
		if value, given := ch[r.name]; given {
			naming[r.name] = value
			delete(rest, r.name)
		}
	}
	return naming, rest
}

// WithNodesNaming returns the settings once a node has said which flags of the naming it has. Only the first to do so changes them.
func (s Settings) WithNodesNaming(flags Choices) (Settings, error) {
	if s.Rules.Naming.Origin != NamingUnknown {
		return s, nil
	}
	next, err := s.With(flags)
	next.Rules.Naming.Origin, next.Rules.Version = NamingOfNodes, s.Rules.Version+1
	return next, err
}

// CompareNaming returns the rules in which a node with some flags would name sessions otherwise than the cluster does, with the values of both.
func (s Settings) CompareNaming(flags Choices) (nodes, clusters Choices) {
	nodes, clusters = Choices{}, Choices{}
	for _, r := range namingRules {
		value, given := flags[r.name]
		if !given {
			value = r.show(&Settings{})
		}
		if (given || s.Rules.Naming.Origin == NamingOfNodes) && value != r.show(&s) {
			nodes[r.name], clusters[r.name] = value, r.show(&s)
		}
	}
	return nodes, clusters
}
