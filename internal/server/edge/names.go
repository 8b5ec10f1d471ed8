package edge

import (
	"context"
	"strings"
	"time"

	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// CheckNames refuses the names in an operator's request if one has a token in it, without quoting that.
func (s *Server) CheckNames(ctx context.Context, names ...string) error {
	all := strings.Join(names, " ")
	if !access.HasSecret(all) {
		return nil
	}
	return s.checkName(ctx, all, time.Now())
}

func (s *Server) checkName(ctx context.Context, name string, came time.Time) error {
	if err := s.tokens.Settle(ctx, name, came); err != nil || !s.tokens.Betrays(name) {
		return err
	}
	return api.TokenInName()
}

// settleSession identifies a caller again, by a table that is new enough to tell its session's name from a token.
func (x *Exchange) settleSession() (p *api.Problem) {
	w := identifying{x}
	w.BeforeWait()
	err := x.server.tokens.Settle(x.Ctx, x.Caller.Session, time.Now())
	x.Caller.Session = ""
	if err != nil {
		return api.ProblemOf(err)
	}
	x.Token, p = x.server.identity.Identify(x.Ctx, new(x.head()), &x.Caller, w)
	return p
}

// Check implements api.NameChecker.
func (i identifying) Check(name string) error {
	if !i.x.server.tokens.IsSettled(name) {
		i.BeforeWait()
	}
	if i.x.namesCame.IsZero() {
		i.x.namesCame = time.Now()
	}
	return i.x.server.checkName(i.x.Ctx, name, i.x.namesCame)
}
