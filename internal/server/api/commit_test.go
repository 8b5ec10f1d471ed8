package api

import (
	"context"
	"strings"
	"testing"

	"readgate"
)

func TestHangingUpIsNamedAsTheCause(t *testing.T) {
	for _, hungUp := range []bool{false, true} {
		c := Caller{HungUp: func() bool { return hungUp }}
		if p := c.unanswered(context.Canceled); p.Code != readgate.Unavailable || strings.Contains(p.Detail, "hanging up") != hungUp {
			t.Errorf("hung up %v: %v", hungUp, p)
		}
		if p := c.unanswered(&readgate.Refusal{Code: readgate.KeyReused}); p.Code != readgate.KeyReused {
			t.Errorf("hung up %v: %v", hungUp, p)
		}
	}
}
