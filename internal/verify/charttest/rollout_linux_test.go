package charttest

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const (
	apiServer = "https://127.0.0.1:6443"
	podsPath  = "/api/v1/namespaces/default/pods"
	setPath   = "/apis/apps/v1/namespaces/default/statefulsets/rg"
	// users has the tokens of the test and of Kubernetes' controllers.
	users      = "operator,operator,1,system:masters\ncontrollers,system:kube-controller-manager,2\n"
	kubeconfig = `{"apiVersion": "v1", "kind": "Config", "current-context": "c", "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
"clusters": [{"name": "c", "cluster": {"server": %q, "insecure-skip-tls-verify": true}}], "users": [{"name": "u", "user": {"token": %q}}]}`
)

// A controlPlane is Kubernetes' own API server and controllers. No pod runs: the test says which are ready.
type controlPlane struct {
	*release // for its directory, and its waits
	client   http.Client
}

func needsControlPlane(t *testing.T) {
	for _, name := range []string{"etcd", "kube-apiserver", "kube-controller-manager"} {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
}

func startControlPlane(t *testing.T) *controlPlane {
	c := &controlPlane{release: &release{t: t, dir: t.TempDir()}}
	c.client.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	run(t, "ip", "link", "set", "lo", "up")
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	der, err := x509.MarshalECPrivateKey(key)
	must(t, err)
	for name, text := range map[string][]byte{
		"key": pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der}), "users": []byte(users),
		"operator": fmt.Appendf(nil, kubeconfig, apiServer, "operator"), "controllers": fmt.Appendf(nil, kubeconfig, apiServer, "controllers"),
	} {
		must(t, os.WriteFile(c.path(name), text, 0o600))
	}
	c.serve("etcd --unsafe-no-fsync")
	c.serve("kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=192.0.2.1 --endpoint-reconciler-type=none --cert-dir=. " +
		"--token-auth-file=users --authorization-mode=RBAC --service-account-issuer=test --service-account-key-file=key --service-account-signing-key-file=key")
	c.await("the API server is ready", func() bool { status, _ := c.call("GET", "/readyz", ""); return status == http.StatusOK })
	c.serve("kube-controller-manager --kubeconfig=controllers --secure-port=0 --leader-elect=false --use-service-account-credentials --controllers=statefulset,disruption,serviceaccount")
	return c
}

func (c *controlPlane) serve(command string) {
	args := strings.Fields(command)
	log, err := os.Create(c.path(args[0] + ".log"))
	must(c.t, err)
	cmd := exec.CommandContext(c.t.Context(), args[0], args[1:]...)
	cmd.Dir, cmd.Stderr, cmd.Env = c.dir, log, []string{"GOMAXPROCS=2"}
	must(c.t, cmd.Start())
	c.t.Cleanup(func() {
		if _, _ = cmd.Wait(), log.Close(); c.t.Failed() {
			said := c.read(args[0] + ".log")
			c.t.Logf("%s:\n%s", args[0], said[max(0, len(said)-2<<10):])
		}
	})
}

func (c *controlPlane) call(method, path, patch string, headers ...string) (status int, answer []byte) {
	request, _ := http.NewRequestWithContext(c.t.Context(), method, apiServer+path, strings.NewReader(patch))
	request.Header.Set("Authorization", "Bearer operator")
	request.Header.Set("Content-Type", "application/merge-patch+json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}

func (c *controlPlane) helm(verb string, flags ...string) (said string, err error) {
	cmd := exec.Command("helm", append([]string{verb, "rg", c.chart(), "--kubeconfig", c.path("operator")}, flags...)...)
	cmd.Env = append(os.Environ(), "HOME="+c.dir)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// chart returns a copy that also takes the control plane's version, whichever that is.
func (c *controlPlane) chart() string {
	dir := c.t.TempDir()
	must(c.t, os.CopyFS(dir, os.DirFS(chart)))
	must(c.t, os.WriteFile(filepath.Join(dir, "Chart.yaml"), []byte("{apiVersion: v2, name: readgate, version: 0.1.0}"), 0o600))
	return dir
}

func (c *controlPlane) deploy(verb string, flags ...string) {
	c.t.Helper()
	if said, err := c.helm(verb, flags...); err != nil {
		c.t.Fatal(said)
	}
}

// images returns those of the pods, in their order.
func (c *controlPlane) images() (images string) {
	var pods struct {
		Items []struct {
			Spec struct{ Containers []struct{ Image string } }
		}
	}
	_, answer := c.call("GET", podsPath, "")
	must(c.t, json.Unmarshal(answer, &pods))
	for _, p := range pods.Items {
		images += p.Spec.Containers[0].Image
	}
	return images
}

func (c *controlPlane) awaitImages(want string) {
	c.t.Helper()
	c.await("the pods have the images "+want, func() bool {
		// Any change wakes a controller that has backed off after refusals.
		c.call("PATCH", setPath, fmt.Sprintf(`{"metadata": {"annotations": {"wake": %q}}}`, rand.Text()))
		return c.images() == want
	})
}

func (c *controlPlane) setReady(ready string, ordinals ...int) {
	c.t.Helper()
	c.setReadySince(time.Now().Add(-time.Minute), ready, ordinals...)
}

func (c *controlPlane) setReadySince(since time.Time, ready string, ordinals ...int) {
	c.t.Helper()
	for _, i := range ordinals {
		patch := fmt.Sprintf(`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}]}}`, ready, since.Format(time.RFC3339))
		if status, answer := c.call("PATCH", podsPath+"/"+nameOf(i)+"/status", patch); status != http.StatusOK {
			c.t.Fatalf("%d %s", status, answer)
		}
	}
}

func (c *controlPlane) says(path, text string) bool {
	_, answer := c.call("GET", path, "")
	return bytes.Contains(answer, []byte(text))
}

func TestARolloutStopsNoSecondPod(t *testing.T) {
	needsControlPlane(t)
	isolated(t, func() {
		c := startControlPlane(t)
		c.deploy("install", "--set", "image=a,insecureAgents=true")
		c.awaitImages("aaa")
		c.setReady("True", 1, 2)
		c.await("the API server has loaded the policy", func() bool {
			_, answer := c.call("DELETE", podsPath+"/rg-2?dryRun=All", "", "Impersonate-User", "system:serviceaccount:kube-system:statefulset-controller")
			return bytes.Contains(answer, []byte("another Readgate pod is down"))
		})
		staysAt := func(images string, ordinal int) {
			t.Helper()
			c.await("the controller has tried to delete "+nameOf(ordinal), func() bool {
				return c.images() != images || strings.Contains(c.read("kube-controller-manager.log"), nameOf(ordinal)+`\" is forbidden: ValidatingAdmissionPolicy`)
			})
			if got := c.images(); got != images {
				t.Fatalf("while pod 0 was down, the pods' images went from %s to %s", images, got)
			}
		}
		c.deploy("upgrade", "--reuse-values", "--set", "image=b")
		staysAt("aaa", 2)
		c.setReady("True", 0)
		c.awaitImages("aab")
		c.setReady("False", 0) // halfway
		c.await("the budget has missed pod 0", func() bool {
			return c.says("/apis/policy/v1/namespaces/default/poddisruptionbudgets/rg", `"currentHealthy":1`)
		})
		c.setReady("True", 2)
		staysAt("aab", 1)

		c.call("DELETE", podsPath+"/rg-0", "") // it needs the new image to start
		c.awaitImages("bab")
		c.setReady("True", 0)
		c.awaitImages("bbb")
		c.deploy("upgrade", "--reuse-values", "--set", "image=c")
		c.setReady("True", 1)
		c.awaitImages("bbc")
		c.deploy("upgrade", "--reuse-values", "--set", "image=b") // pod 2 never got ready
		c.awaitImages("bbb")
		c.setReady("True", 2)
		c.call("PATCH", setPath+"/scale", `{"spec": {"replicas": 0}}`)
		c.awaitImages("")
	})
}

func TestARolloutGivesAnUnwellPodTimeToWithdraw(t *testing.T) {
	needsControlPlane(t)
	isolated(t, func() {
		const withdrawal = 8 * time.Second // three probes that are 2 s apart, and one more for slack
		c := startControlPlane(t)
		c.deploy("install", "--set", "image=a,insecureAgents=true")
		c.awaitImages("aaa")
		c.setReady("True", 0, 1, 2)
		c.deploy("upgrade", "--reuse-values", "--set", "image=b")
		c.awaitImages("aab")
		returned := time.Now()
		c.setReadySince(returned, "True", 2)
		c.awaitImages("abb")
		if took := time.Since(returned); took < withdrawal {
			t.Errorf("pod 1 was replaced %v after pod 2 had returned", took)
		}
	})
}

func TestOnlyAReleaseThatHadNoTLSGoesOnWithoutItUnasked(t *testing.T) {
	needsControlPlane(t)
	isolated(t, func() {
		c := startControlPlane(t)
		refuses := func(verb string) {
			t.Helper()
			if said, err := c.helm(verb, "--set", "image=a"); err == nil || !strings.Contains(said, "in the clear") {
				t.Fatalf("helm %s: %v\n%s", verb, err, said)
			}
		}
		refuses("install")
		c.deploy("install", "--set", "image=a,insecureAgents=true")
		c.deploy("upgrade", "--set", "image=a") // as for one from before that value
		c.deploy("upgrade", "--set", "image=a,tlsSecretName=agents,manualRollout=true", "--server-side=false")
		refuses("upgrade")
		if !c.says(setPath, `"updateStrategy":{"type":"OnDelete"}`) {
			t.Error("with no policy the controller still replaces pods")
		}
	})
}
