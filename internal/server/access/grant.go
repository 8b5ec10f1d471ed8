// Package access owns tokens: what each one allows, and the replicated table
// that holds their hashes.
//
// It promises that no token is stored, that a backup has nothing that can stand in for one (see signers.go),
// that the sessions of different holders
// never share a name, and that no node honours a token once
// its revocation has been acknowledged. The exceptions are for a cluster that has no quorum:
// Store.LastKnown lets operators watch it, and a node's first admin token lets them mend it.
package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"readgate"
	"readgate/internal/core/cluster"
)

// A Grant is what a token allows. Once issued it never changes.
type Grant struct {
	// Holder owns the sessions. Tokens with one holder share them, which is
	// how a token is replaced without its agents losing their reads.
	Holder string `json:"holder"`
	// Epoch is the holder's when the token was issued. It is not asked for: see epochs.go.
	Epoch readgate.Epoch `json:"epoch,omitempty"`
	// Read and Write list folders; the empty one holds every shard. The right
	// to write includes the right to read, as a write must follow a read.
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
	// Session, if set, is the one session that the token can be used for.
	Session string `json:"session,omitempty"`
	// Scope is "session", "commit", or empty for the cluster's.
	Scope string `json:"scope,omitempty"`
	// Patience is how long its clients wait for an answer, as in "30s", or empty for the cluster's.
	Patience string `json:"patience,omitempty"`
	// Observe has its commits applied though they would be rejected for their reads.
	Observe bool `json:"observe,omitempty"`
	Reset   bool `json:"reset,omitempty"`
	// Metrics allows /metrics, which names no session and holds no content.
	Metrics bool `json:"metrics,omitempty"`
	// Admin includes every other right.
	Admin bool `json:"admin,omitempty"`
	// Expires, if set, is when the token stops working, by the clock of the node that is asked.
	Expires time.Time `json:"expires,omitzero"`

	source source
	bearer string // set if the token is a JWT
}

// Expired reports whether the token's time has run out.
func (g *Grant) Expired(now time.Time) bool { return !g.Expires.IsZero() && !now.Before(g.Expires) }

// MayRead reports whether the grant covers a shard, or all of a folder.
func (g *Grant) MayRead(name string) bool { return g.MayWrite(name) || under(g.Read, name) }

// MayWrite reports whether the grant allows a shard to be written or deleted.
func (g *Grant) MayWrite(name string) bool { return g.Admin || under(g.Write, name) }

// MayReset reports whether the grant allows its holder's sessions to be reset.
func (g *Grant) MayReset() bool { return g.Admin || g.Reset }

// HasSessions reports whether the grant has any use for its holder's sessions.
func (g *Grant) HasSessions() bool { return len(g.Read)+len(g.Write) > 0 || g.MayReset() }

func under(folders []string, name string) bool {
	return slices.ContainsFunc(folders, func(f string) bool { return strings.HasPrefix(name, f) })
}

// ScopeOr returns the grant's read scope, or fallback if it names none.
func (g *Grant) ScopeOr(fallback readgate.Scope) readgate.Scope {
	switch g.Scope {
	case "session":
		return readgate.ScopeSession
	case "commit":
		return readgate.ScopeCommit
	}
	return fallback
}

// PatienceOr returns the grant's patience, or fallback if it names none.
func (g *Grant) PatienceOr(fallback time.Duration) time.Duration {
	if g.Patience == "" {
		return fallback
	}
	patience, _ := cluster.ParsePatience(g.Patience) // Validate has seen to it
	return patience
}

// Fingerprint tells the grant's token from others. It is empty for the tokenless caller.
func (g *Grant) Fingerprint() string {
	if g.source.store == nil {
		return ""
	}
	return string(g.source.sum[:8])
}

// Qualify returns the cluster's name for one of the holder's sessions. A
// holder has no slash, so two holders can never arrive at the same name. The
// tokenless caller has no holder, and so can name any session of epoch 0 in full.
func (g *Grant) Qualify(session string) string {
	if g.Holder == "" {
		return readgate.PlainSession(session)
	}
	return readgate.Owner(g.Holder, g.Epoch) + "/" + session
}

// Describe returns what the holder is told of a qualified session's name.
// Another holder's names are hidden: an operator may take them from a cookie.
func (g *Grant) Describe(qualified string) string {
	if g.Holder == "" || qualified == "" || readgate.IsSystemSession(qualified) {
		return readgate.ShowSession(qualified)
	}
	holder, session, ok := strings.Cut(qualified, "/")
	switch {
	case !ok:
		return "*"
	case holder == readgate.Owner(g.Holder, g.Epoch):
		return g.hide(session)
	}
	return g.hide(holder) + "/*"
}

// SyncSession is each holder's session for what readgate sync writes. It never reads, so no request may name it.
const SyncSession = "(sync)"

// ValidSession reports whether agents may use name for a session. Names with
// control characters are left to the system's own sessions.
func ValidSession(name string) bool {
	return name != "" && len(name) <= readgate.MaxNameBytes &&
		utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

const maxFolders = 100

// ValidateHolder says what, if anything, is wrong with a holder's name.
func ValidateHolder(holder string) error {
	if !readgate.IsHolder(holder) {
		return fmt.Errorf("the holder %q must be 1 to 64 letters, digits and . _ @ -, starting with a letter or digit", holder)
	}
	return nil
}

// Validate says what, if anything, keeps the grant from being issued.
func (g *Grant) Validate() error {
	folders := slices.Concat(g.Read, g.Write)
	if err := ValidateHolder(g.Holder); err != nil {
		return err
	}
	switch {
	case g.Epoch != 0:
		return errors.New("a token gets its holder's epoch, so leave the epoch out")
	case g.Session != "" && !ValidSession(g.Session):
		return fmt.Errorf("the session must be at most %d bytes of UTF-8 without control characters", readgate.MaxNameBytes)
	case g.Scope != "" && g.Scope != "session" && g.Scope != "commit":
		return fmt.Errorf(`the scope must be "session" or "commit", not %q`, g.Scope)
	case len(folders) > maxFolders:
		return fmt.Errorf("a token can name at most %d folders", maxFolders)
	case !g.HasSessions() && !g.Metrics:
		return fmt.Errorf("the token for %q would allow nothing: give it read, write, reset, metrics or admin", g.Holder)
	case g.Expired(time.Now()):
		return fmt.Errorf("the token would have expired already, at %s", g.Expires.Format(time.RFC3339))
	}
	if _, err := cluster.ParsePatience(g.Patience); err != nil && g.Patience != "" {
		return fmt.Errorf("the patience %.40q cannot be used: %w", g.Patience, err)
	}
	for _, folder := range folders {
		if !readgate.ValidPrefix(folder) {
			return fmt.Errorf("%q is not a folder: end it with a slash, as in plans/", folder)
		}
	}
	return nil
}
