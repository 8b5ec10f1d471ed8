package dashboard_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/go-json-experiment/json"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

func TestThePageByEveryWayIn(t *testing.T) {
	t.Parallel()
	b, n := startBrowser(t), nodetest.Start(t, nodetest.Options{}).Nodes[0]
	s := serve(t, n)
	s.as("ann", 200, "PUT", "plan", "")

	proxy := httptest.NewTLSServer(http.StripPrefix("/tools/readgate", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.host})))
	t.Cleanup(proxy.Close)
	secure := serve(t, n, func(cfg *httpapi.Config) { cfg.TLS = &tls.Config{Certificates: proxy.TLS.Certificates} })
	_, port, _ := net.SplitHostPort(secure.host)

	var issued struct {
		ID     string `json:"id"`
		Secret string `json:"secret"`
	}
	_, body := s.do(200, "POST", "/t/"+adminToken+"/v1/admin/tokens", `{"holder": "operator", "admin": true}`)
	if err := json.Unmarshal([]byte(body), &issued); err != nil {
		t.Fatal(err)
	}
	for _, address := range []string{
		proxy.URL + "/tools/readgate/t/" + adminToken + "/dashboard/",
		// The browser gives this password only when the node asks for one, as it does with a typed one.
		"https://anyone:" + issued.Secret + "@" + remoteName + ":" + port + "/dashboard",
	} {
		b.open(address)
		b.await("health", "Healthy")
		b.lookUp("shard=plan", "admin/ann")
	}
	s.do(204, "DELETE", "/t/"+adminToken+"/v1/admin/tokens/"+issued.ID, "")
	b.await("summary", "is unknown or revoked", "another admin token")
}
