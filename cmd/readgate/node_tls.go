package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"readgate/internal/cli/credentials"
)

// watchCertificate loads the certificate with which agents are served, and keeps it up to
// date until ctx ends. It returns nil if there is none. Either way SIGHUP no longer ends the node.
func (o *nodeOptions) watchCertificate(ctx context.Context, logger *slog.Logger) (*credentials.Serving, error) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	files := credentials.ServingFiles{Certificate: string(o.tlsCert), Key: string(o.tlsKey), ClientAuthorities: string(o.tlsClientCA)}
	if files == (credentials.ServingFiles{}) {
		return nil, nil
	}
	serving, err := credentials.LoadServing(files)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert, --tls-key and --tls-client-ca: %w", err)
	}
	go serving.Watch(ctx, hangUps, logger)
	return serving, nil
}

// untilTerminalCloses ends ctx on SIGHUP, unless nohup has said to ignore that. Nodes
// survive the signal, so up must stop them, or they would outlive it.
func untilTerminalCloses(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
