package httpapi_test

import (
	"context"
	"time"

	"readgate/internal/gateway"
)

func (s *stub) Glance(context.Context, gateway.GlanceRequest) ([]gateway.Listed, []gateway.Receipt, error) {
	return nil, nil, s.err
}

func (*stub) Written(context.Context, *gateway.Reading) (time.Time, error) { return time.Now(), nil }

func (*stub) SettleUnlessDecided([]gateway.Receipt) {}

func (*stub) NoteToolWrite(string) {}
