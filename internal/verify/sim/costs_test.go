package main

import (
	"fmt"
	"strings"
	"testing"

	"readgate/internal/verify/knownbug"
)

// A cost is a line of world/costs.go.
type cost struct {
	value float64
	line  string
}

func costsAmong(t *testing.T, binary string, nodes int) map[string]cost {
	r := new(campaign).runSeed(t.Context(), binary, *firstSeed, fmt.Sprint("-census=", nodes))
	if r.failure != "" {
		t.Fatal(r.failure)
	}
	costs := map[string]cost{}
	for line := range strings.Lines(string(r.log)) {
		name, c := "", cost{line: fmt.Sprintf("among %d nodes, %s", nodes, strings.TrimSpace(line))}
		if _, err := fmt.Sscanf(line, "cost: %s %f", &name, &c.value); err == nil {
			costs[name] = c
		}
	}
	return costs
}

func TestACommitCostsTheSameAmongManyNodes(t *testing.T) {
	const fewNodes, manyNodes = 6, 24
	// Asking or telling every node costs at least four times as much.
	const slack = (manyNodes - fewNodes) / 4.0
	binary := buildAsShipped(t)
	few, many := costsAmong(t, binary, fewNodes), costsAmong(t, binary, manyNodes)
	compare := func(name string) (isAlike bool, details string) {
		if few[name].line == "" || many[name].line == "" {
			t.Fatalf("nothing was counted for %s", name)
		}
		return many[name].value-max(0, few[name].value) < slack, "\n" + few[name].line + "\n" + many[name].line
	}
	for _, name := range []string{"plain", "quick", "MCP", "chunked", "late", "refused", "plain+crowd", "quick+crowd", "MCP+crowd", "chunked+crowd"} {
		if isAlike, details := compare(name); !isAlike {
			t.Error(details)
		} else {
			t.Log(details)
		}
	}
	// It needs a new mark from every node, and one that is idle has to be called for that.
	isAlike, details := compare("quick+marks")
	knownbug.Open(t, "quick-commits-wait-for-slowest", isAlike, "%s", details)

	const mostGrowth = 1.25
	if aftermath := many["aftermath"]; aftermath.value <= 0 || aftermath.value >= mostGrowth {
		t.Error(aftermath.line)
	}
}
