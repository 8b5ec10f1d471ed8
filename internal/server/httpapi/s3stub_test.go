package httpapi_test

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/gateway"
)

func (s *stub) Glance(context.Context, gateway.GlanceRequest) ([]gateway.Listed, []gateway.Receipt, error) {
	return nil, nil, s.err
}

func (*stub) Written(context.Context, *gateway.Reading) (time.Time, error) { return time.Now(), nil }

func (*stub) SettleUnlessDecided([]gateway.Receipt) {}

func (*stub) NoteToolWrite(string) {}

func (*stub) CurrentVersion(context.Context, string) (readgate.Shown, error) { return 0, nil }
