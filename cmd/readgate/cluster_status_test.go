package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"readgate/internal/node"
)

func TestTheStatusSaysServingOnlyIfNoReasonSaysOtherwise(t *testing.T) {
	reason := func(code node.ReasonCode) node.Reasons {
		return node.Reasons{{Code: code, Text: "Because of " + string(code)}}
	}
	for _, c := range []struct {
		own, others node.Reasons
		begins      string
	}{
		{nil, nil, "Serving at"},
		{nil, reason(node.DiskStalled), "Serving at"},
		{reason(node.CatchingUp), nil, "Serving at"},
		{reason(node.NoProgress), nil, "Node 0 is not serving"},
		{nil, reason(node.LogFull), "Not serving"},
		{reason(node.OutOfRoom), nil, "Not serving commits"},
	} {
		var out strings.Builder
		must(t, printStatus(&out, &node.Status{Formed: true, Nodes: make([]node.Summary, 2), Reasons: c.own}, c.others))
		if got := out.String(); !strings.HasPrefix(got, c.begins) || !strings.Contains(got, c.own.String()+c.others.String()) {
			t.Errorf("with %v and %v it printed:\n%s", c.own, c.others, got)
		}
	}
}

func TestTheStatusSaysThatPartitionsAreDownBeforeAnyNodeDoes(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == statusPath {
			fmt.Fprint(w, `{"formed": true, "nodes": [{"up": true}]}`)
		} else {
			fmt.Fprint(w, `{"partitions": [{"health": "whole"}, {"health": "degraded"}, {"health": "no_majority"}]}`)
		}
	}))
	defer server.Close()
	typeIn(t, "", `(?s)^Only partly serving.*1 of 3 partitions have no majority`, "cluster", "status", "--url", server.URL)
}

func TestEveryFormOfTheStatusNamesTheOtherNodesThatAreWiping(t *testing.T) {
	for _, leader := range []string{"0", "-1"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == statusPath {
				fmt.Fprint(w, `{"leader": `+leader+`, "formed": true, "nodes": [{"up": true}]}`)
			} else {
				fmt.Fprint(w, `{"nodes": [{"id": 1, "reasons": [{"code": "wiping", "text": "Node 1 has purged content."}]}]}`)
			}
		}))
		typeIn(t, "", "Node 1 has purged content", "cluster", "status", "--url", server.URL)
		typeIn(t, "", "Node 1 has purged content", "cluster", "status", "--url", server.URL, "--json")
		server.Close()
	}
}
