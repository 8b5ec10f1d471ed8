package charttest

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"readgate/internal/verify/knownbug"
)

func TestPodsRestartInTurnThoughDNSIsStale(t *testing.T) {
	isolated(t, func() {
		r := install(t)
		r.found()
		r.staleDNS = true
		for _, i := range []int{2, 1, 0} {
			r.evict(i)
			r.start(i)
			r.awaitReady(i)
		}
		r.serves(0)
	})
}

func TestTwoPodsServeOverTLSAfterAllWereEvicted(t *testing.T) {
	isolated(t, func() {
		r, model := install(t, "tlsSecretName=agents"), httptest.NewUnstartedServer(nil)
		model.StartTLS() // for its certificate, which names 127.0.0.1 and example.com
		model.Close()
		key, err := x509.MarshalPKCS8PrivateKey(model.TLS.Certificates[0].PrivateKey)
		must(t, err)
		certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: model.Certificate().Raw}))
		r.volumes["tls"] = map[string]string{"tls.crt": certificate, "ca.crt": certificate, "tls.key": string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))}
		r.tls = model.Client().Transport.(*http.Transport).TLSClientConfig
		r.tls.ServerName = "example.com"
		r.found()
		r.evict(0, 1, 2)
		r.start(0, 1)
		r.awaitReady(0, 1)
		r.serves(1)
	})
}

func TestARemovedOrdinalReturnsOnlyOnNewVolumes(t *testing.T) {
	isolated(t, func() {
		r := install(t)
		r.found()
		r.upgrade(4)
		for _, number := range []string{"3", "1003"} {
			r.start(3)
			r.awaitReady(3)
			r.exec(0, "cluster", "remove", number)
			r.exits(3, 0)
			r.start(3) // the kubelet does so until the StatefulSet has shrunk
			r.exits(3, 78)
			r.deleteClaims(3)
		}
		r.start(3)
		r.awaitReady(3)
		r.serves(3)
	})
}

func TestALostVolumeFoundsNothing(t *testing.T) {
	isolated(t, func() {
		r := install(t)
		r.found()
		r.evict(0, 1, 2)
		r.deleteClaims(0)
		r.start(0)
		if r.awaitStarted(0); r.isReady(0) {
			t.Fatal("pod 0 is ready by itself")
		}
		r.start(1, 2)
		if said := r.exec(0, "cluster", "found"); !strings.Contains(said, "already") {
			t.Fatal(said)
		}
		r.awaitReady(0, 1, 2)
		r.serves(0)
	})
}

func TestTheSecretIsRotatedWhileTheClusterServes(t *testing.T) {
	isolated(t, func() {
		r := install(t)
		r.found()
		r.evict(2)
		r.await("pod 2 is missed", func() bool {
			return strings.Contains(r.expect(http.StatusOK, 0, r.read("secrets", "admin.token"), "GET", "/v1/cluster", ""), `"up":false`)
		})
		rotate := func(to, from string, flags ...string) {
			run(t, append([]string{program, "cluster", "rotate", r.path(to), "--token-file", r.path(from, "admin.token"), "--url", "http://" + *r.pods[0].ip.Load() + ":7400"}, flags...)...)
		}
		rotate("second", "secrets", "--leave-out", "2")
		rotate("second", "secrets", "--leave-out", "2") // as after a failure

		r.start(3)
		r.await("a pod with the old secret is refused", func() bool { return strings.Contains(r.read(nameOf(3)+".log"), "unknown authority") })
		r.awaitStarted(3)
		r.evict(3)

		r.storeSecret("second")
		r.start(2)
		r.awaitReady(2)
		rotate("third", "second")
		r.evict(1) // it keeps its credentials, though the Secret is still the second
		r.start(1)
		r.awaitReady(1)
		for i := range 3 {
			r.serves(i)
			for dir, status := range map[string]int{"secrets": http.StatusUnauthorized, "second": http.StatusUnauthorized, "third": http.StatusOK} {
				r.expect(status, i, r.read(dir, "admin.token"), "GET", "/v1/cluster", "")
			}
		}
	})
}

func TestAPodThatServesAgentsCannotAdmitOtherNodes(t *testing.T) {
	isolated(t, func() {
		r := install(t)
		r.found()
		must(t, os.RemoveAll(r.path(nameOf(0), "etc/readgate/secret"))) // as if only an init container had it
		out, err := r.command(0, "cluster", "rotate", "/var/lib/readgate/own").CombinedOutput()
		mounted := slices.ContainsFunc(r.VolumeMounts, func(m struct{ Name, MountPath string }) bool { return m.Name == "secret" })
		knownbug.Open(t, "pods-hold-the-secret", !mounted && err != nil, "the Secret is mounted: %t; without it, the pod made one of its own: %s", mounted, out)
	})
}

// A node refuses S3 requests to a name with a dot that it has not been given.
func TestPodsAreGivenTheServicesNames(t *testing.T) {
	isolated(t, func() {
		r := install(t)
		const service = `"rg.team","rg.team.svc","rg.team.svc.cluster.local"`
		for value, want := range map[string]string{"config.log-level=info": service, "config.allowed-hosts={gate.example}": service + `,"gate.example"`, "config.allowed-hosts=gate.example": service + `,"gate.example"`} {
			r.values = []string{value}
			r.upgrade(3)
			if config := r.volumes["config"]["node.toml"]; strings.Count(config, "allowed-hosts") != 1 || !strings.Contains(config, "allowed-hosts = ["+want+"]") {
				t.Errorf("with %s the config is:\n%s", value, config)
			}
		}
	})
}
