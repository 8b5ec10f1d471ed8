package restapi

import (
	"slices"
	"strings"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// On the launchers' routes an admin names its own holder's sessions, as every token does. But operators see and
// type other holders' names. Such a request would succeed, on an empty session that nobody uses.

// maxNamesakes bounds the holders among which a bare name is looked for, since each takes a round.
const maxNamesakes = 16

// checkWhoseSession refuses an admin's request if its session, or another that it names, must mean another holder's.
func checkWhoseSession(x *edge.Exchange, others ...string) *api.Problem {
	grant := x.Caller.Grant
	if !grant.Admin || x.Caller.Session == "" {
		return nil
	}
	for _, name := range append(others, strings.TrimPrefix(readgate.ShowSession(x.Caller.Session), grant.Qualify(""))) {
		switch meant, err := namesakeOf(x, name); {
		case err != nil:
			return api.ProblemOf(err)
		case meant != "":
			return api.Problemf(api.AmbiguousSession, "Nothing was done, because your token's own session %q has no reads, and %q is another holder's: "+
				"reset that with readgate session reset, or use its holder's launcher token.", name, meant)
		}
	}
	return nil
}

// namesakeOf returns the session that an admin must mean by a name under which it has no reads of its own, or "".
// That is one whose full name this is, if it is in use, or one with this bare name, if its commits would fail.
func namesakeOf(x *edge.Exchange, name string) (string, error) {
	candidates := fullNamesFor(name, x.Server().Tokens().OtherHolders(x.Caller.Grant))
	if candidates == nil {
		return "", nil
	}
	x.Arrive()
	own, isFull := x.Caller.Grant.Qualify(name), candidates[0] == name
	if ours, err := x.Caller.Gateway.Standing(x.Ctx, own); err != nil || len(ours.Reads) > 0 || ours.Pruned && !isFull {
		return "", err
	}
	for _, candidate := range candidates {
		full, err := x.Server().Tokens().FullName(x.Ctx, candidate)
		if err != nil || full == own {
			return "", err
		}
		theirs, err := x.Caller.Gateway.Standing(x.Ctx, full)
		if err != nil {
			return "", err
		}
		if theirs.Pruned || slices.ContainsFunc(theirs.Reads, func(r readgate.ShownRead) bool { return isFull || r.Current > r.Version }) {
			return candidate, nil
		}
	}
	return "", nil
}

// fullNamesFor returns what operators call the sessions of some holders that a name may stand for.
func fullNamesFor(name string, holders []string) (names []string) {
	if holder, _, ok := strings.Cut(readgate.WithoutEpoch(name), "/"); ok && slices.Contains(holders, holder) {
		return []string{name}
	}
	if len(holders) <= maxNamesakes {
		for _, holder := range holders {
			names = append(names, holder+"/"+name)
		}
	}
	return names
}
