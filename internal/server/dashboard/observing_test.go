package dashboard_test

import (
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
)

func TestABannerShowsObserveMode(t *testing.T) {
	b, n := startBrowser(t), nodetest.Start(t, nodetest.Options{}).Nodes[0]
	s := serve(t, n)
	b.open("http://" + s.host + "/t/" + adminToken + "/dashboard")
	b.await("health", "Healthy")
	const hidden = `document.getElementById("observing").hidden`
	if b.eval(hidden) != "true" {
		t.Error("a cluster that enforces has the banner")
	}
	s.do(200, "POST", "/t/"+adminToken+"/v1/admin/tokens", `{"holder": "trial", "write": [""], "observe": true}`)
	b.await("observing", "Observe mode for the tokens of trial")
	if _, err := n.Choose(t.Context(), cluster.Choices{cluster.Observe: "true"}); err != nil {
		t.Fatal(err)
	}
	b.await("observing", "Observe mode for the whole cluster")
	if b.eval(hidden) != "false" {
		t.Error("the banner is hidden")
	}
}
