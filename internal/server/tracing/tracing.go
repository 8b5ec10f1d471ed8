// Package tracing explains single requests: it logs the slow ones, and exports those that their clients trace.
//
// Both work from the event of a request that has been answered, so no other request pays for them.
package tracing

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"readgate/internal/server/access"
	"readgate/internal/server/edge"
)

// LogSlow returns an observer that logs an agent's request that took longer than a limit, at most once a second.
func LogSlow(limit time.Duration, logger *slog.Logger) func(*edge.Event) {
	lines, unlogged := &rate.Sometimes{Interval: time.Second}, new(atomic.Int64)
	return func(e *edge.Event) {
		if e.Duration <= limit || e.Kind == edge.KindAdmin || e.Kind == edge.KindSession || e.Kind == edge.KindChanges || e.Kind == edge.KindPublic { // those wait by design
			return
		}
		unlogged.Add(1)
		lines.Do(func() {
			var steps []slog.Attr
			for step := range e.Steps() {
				steps = append(steps, slog.Duration(step.Name, (step.To-step.From).Round(time.Microsecond)))
			}
			line := []any{"request", idOf(e), "kind", e.Kind, "status", e.Status, "session", e.Session, "shard", e.Shard, "took", e.Duration.Round(time.Microsecond), slog.GroupAttrs("steps", steps...)}
			if parent := trace.SpanContextFromContext(parentOf(e)); parent.IsValid() {
				line = append(line, "trace", parent.TraceID().String())
			}
			logger.Info("a slow request", append(line, "others_unlogged", unlogged.Swap(0)-1)...)
		})
	}
}

func idOf(e *edge.Event) string { return strconv.FormatUint(e.ID, 10) }

func parentOf(e *edge.Event) context.Context {
	return propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": e.TraceParent})
}

// An Exporter sends spans to a collector. It drops those that the collector does not take in time.
type Exporter struct{ *sdk.TracerProvider }

// NewExporter returns one for a node, and the URL of an OTLP collector's traces.
func NewExporter(ctx context.Context, url string, node int) (*Exporter, error) {
	client, err := otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(url))
	if err != nil {
		return nil, err
	}
	self := resource.NewSchemaless(attribute.String("service.name", "readgate"), attribute.String("service.instance.id", strconv.Itoa(node)))
	return &Exporter{sdk.NewTracerProvider(sdk.WithBatcher(client), sdk.WithResource(self), sdk.WithSampler(sdk.ParentBased(sdk.NeverSample())))}, nil
}

// Observe makes a span of a request whose client has sampled it, and one of each of its steps.
func (x *Exporter) Observe(e *edge.Event) {
	if e.TraceParent == "" {
		return
	}
	tracer := x.Tracer("readgate")
	ctx, span := tracer.Start(parentOf(e), string(e.Kind), trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(e.Began))
	if !span.IsRecording() {
		return
	}
	span.SetAttributes(attribute.Int("http.response.status_code", e.Status), attribute.String("readgate.request", idOf(e)),
		attribute.String("readgate.code", string(e.Code)), attribute.String("readgate.session", access.Redact(e.Session)), attribute.String("readgate.shard", access.Redact(e.Shard)))
	if e.Status >= http.StatusInternalServerError {
		span.SetStatus(codes.Error, string(e.Code))
	}
	for step := range e.Steps() {
		_, part := tracer.Start(ctx, step.Name, trace.WithTimestamp(e.Began.Add(step.From)))
		part.End(trace.WithTimestamp(e.Began.Add(step.To)))
	}
	span.End(trace.WithTimestamp(e.Began.Add(e.Duration)))
}
