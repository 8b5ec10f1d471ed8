package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// An instant is a gateway that costs nothing.
type instant struct {
	api.Gateway
	content []byte
}

func (instant) Remember(context.Context, string, gateway.Waiter) error { return nil }
func (instant) Restoring() error                                       { return nil }

func (instant) Late(context.Context, ...gateway.Receipt) error { return nil }

func (instant) BeginRead(context.Context, *gateway.Round, *gateway.Reading, gateway.ReadRequest) error {
	return nil
}

func (g instant) FinishRead(context.Context, *gateway.Reading) (readgate.ShownDocument, error) {
	return readgate.ShownDocument{Version: 7, Exists: true, Content: g.content}, nil
}

func (instant) Announce(...gateway.Receipt)              {}
func (instant) Settle(gateway.Receipt, bool)             {}
func (instant) SetTick(tick time.Duration) time.Duration { return tick }
func (instant) TakeBack(gateway.Receipt)                 {}
func (instant) Expect(int)                               {}
func (instant) SpanSince(time.Time) arrival.Span         { return arrival.Span{} }
func (instant) Arrivals() *arrival.Table                 { return arrival.NewTable(time.Now()) }
func (instant) Proxies() *cluster.Proxies                { return &noProxies }
func (instant) InParts(string) bool                      { return false }
func (instant) Arrive(time.Time) *gateway.Arrival        { return nil }

func (instant) BeginCommit(context.Context, *gateway.Round, gateway.CommitRequest) gateway.Committing {
	return gateway.Committing{}
}

func (instant) FinishCommit(context.Context, gateway.Committing) (readgate.Outcome, error) {
	return readgate.Outcome{Verdict: readgate.Accepted, Position: 8}, nil
}

// BenchmarkRoundTrip's client allocates nothing, so the allocations are the server's.
func BenchmarkRoundTrip(b *testing.B) {
	content := strings.Repeat("x", 15_000)
	for name, request := range map[string]string{
		"GET": head("GET /v1/shards/plans/launch", "Agent-Session: task-17"),
		"PUT": head("PUT /v1/shards/plans/launch", "Agent-Session: task-17", "Idempotency-Key: key-1", fmt.Sprint("Content-Length: ", len(content))) + content,
	} {
		b.Run(name, func(b *testing.B) {
			s := serve(b, httpapi.Config{Gateway: instant{content: []byte(content)}})
			w := s.dial(request)
			_ = w.CloseWrite()
			reply, err := io.ReadAll(w) // only to learn its length
			if err != nil {
				b.Fatal(err)
			}
			w, sent := s.dial(""), []byte(request)
			b.ReportAllocs()
			for b.Loop() {
				if _, err := w.Write(sent); err != nil {
					b.Fatal(err)
				}
				if _, err := io.ReadFull(w, reply); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
