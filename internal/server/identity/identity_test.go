package identity_test

import (
	"bufio"
	"strings"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
)

// Package httpapi tests the rest, through real requests.

type offLoopback struct{ identity.Conn }

func (offLoopback) OnLoopback() bool { return false }

type direct struct {
	identity.Cluster
	none cluster.Proxies
}

func (d *direct) Proxies() *cluster.Proxies { return &d.none }

func TestIdentifyingAllocatesOnlyTheSessionsName(t *testing.T) {
	r := &identity.Resolver{
		Cluster: new(direct), Tokens: access.NewStore(nil, "root"), RequiresToken: func(bool) bool { return true },
		Naming: func() (cluster.Naming, bool) { return cluster.Naming{}, true },
	}
	head := &identity.Head{Header: new(http1.Header), URL: identity.URL{Session: "ann", Token: "root"}, Peer: &identity.Peer{Conn: offLoopback{}}}
	if err := head.Header.Read(bufio.NewReader(strings.NewReader("GET / HTTP/1.1\r\nHost: gate\r\nAccept: */*\r\n\r\n"))); err != nil {
		t.Fatal(err)
	}
	var caller api.Caller
	allocations := testing.AllocsPerRun(1000, func() {
		if _, p := r.Identify(t.Context(), head, &caller, identity.Unhurried{}); p != nil {
			t.Fatal(p)
		}
	})
	if caller.Session != "admin/ann" || allocations > 1 {
		t.Errorf("the session %q took %v allocations", caller.Session, allocations)
	}
}
