package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"time"

	"go.opentelemetry.io/otel"

	"readgate/internal/server/httpapi"
	"readgate/internal/server/tracing"
)

// lastSpansTimeout is how long a stop waits for the collector.
const lastSpansTimeout = 2 * time.Second

// traceRequests has slow requests logged, and traced ones exported. The function that it returns sends the last spans.
func (o *nodeOptions) traceRequests(ctx context.Context, server *httpapi.Server, logger *slog.Logger) (flush func(), _ error) {
	server.Observe(tracing.LogSlow(o.slowRequest, logger))
	if o.traceURL == "" {
		return func() {}, nil
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { logger.Warn("cannot export spans", "error", err) }))
	exporter, err := tracing.NewExporter(ctx, string(o.traceURL), int(o.id))
	if err != nil {
		return nil, err
	}
	server.Observe(exporter.Observe)
	return func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSpansTimeout)
		defer cancel()
		_ = exporter.Shutdown(ctx) // spans may be lost
	}, nil
}

// A urlValue is an HTTP URL.
type urlValue string

func (u *urlValue) String() string { return string(*u) }
func (*urlValue) Type() string     { return "URL" }

func (u *urlValue) Set(text string) error {
	if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return fmt.Errorf("%q is not a URL, such as http://collector:4318/v1/traces", text)
	}
	*u = urlValue(text)
	return nil
}
