package charttest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sigs.k8s.io/yaml"
)

const (
	chart   = "../../../packaging/helm/readgate"
	maxPods = 4
	timeout = 2 * time.Minute // for a test that would never end; it is no claim about speed
)

// A manifest has the fields of the chart's ConfigMap and StatefulSet that decide how a pod runs.
type manifest struct {
	Kind string
	Data map[string]string
	Spec struct {
		ServiceName string
		Template    struct {
			Spec struct{ Containers []container }
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	VolumeMounts                 []struct{ Name, MountPath string }
	StartupProbe, ReadinessProbe struct{ HTTPGet struct{ Path, Scheme string } }
}

// A release is the chart, installed. It stands in for the kubelets, the StatefulSet's controller and DNS.
type release struct {
	container
	t       *testing.T
	dir     string
	values  []string
	domain  string
	volumes map[string]map[string]string // the files of those that are ConfigMaps and Secrets
	pods    [maxPods]pod
	starts  int
	// staleDNS has names keep the IPs that they have.
	staleDNS bool
	agents
}

type pod struct {
	ip     atomic.Pointer[string] // nil while it is down
	cmd    *exec.Cmd
	exited chan struct{}
}

func install(t *testing.T, values ...string) *release {
	r := &release{t: t, dir: t.TempDir(), values: values, volumes: map[string]map[string]string{}}
	run(t, "sh", "-ec", "ip link set lo up; ip link add pods address 02:00:00:00:00:01 up type bridge; ip address add 10.0.0.1/24 dev pods")
	run(t, program, "cluster", "secret", r.path("secrets"))
	r.storeSecret("secrets")
	r.upgrade(3)
	t.Cleanup(r.end)
	return r
}

func (r *release) path(names ...string) string { return filepath.Join(r.dir, filepath.Join(names...)) }

func (r *release) read(names ...string) string {
	text, err := os.ReadFile(r.path(names...))
	must(r.t, err)
	return strings.TrimSpace(string(text))
}

func (r *release) storeSecret(dir string) {
	r.volumes["secret"] = map[string]string{"cluster.secret": r.read(dir, "cluster.secret")}
}

// upgrade renders the chart, for the pods that start from now on.
func (r *release) upgrade(nodes int) {
	values := strings.Join(append(r.values, "image=readgate", "insecureAgents=true", "config.memory=256MiB", "config.procs=2", fmt.Sprint("nodes=", nodes)), ",")
	run(r.t, "helm", "lint", "--strict", chart, "--set", values)
	for text := range strings.SplitSeq(run(r.t, "helm", "template", "rg", chart, "--namespace", "team", "--kube-version", "1.35.0", "--set", values), "\n---\n") {
		var m manifest
		switch must(r.t, yaml.Unmarshal([]byte(text), &m)); m.Kind {
		case "ConfigMap":
			r.volumes["config"] = m.Data
		case "StatefulSet":
			r.container, r.domain = m.Spec.Template.Spec.Containers[0], m.Spec.ServiceName+".team.svc"
		}
	}
}

func nameOf(ordinal int) string { return fmt.Sprint("rg-", ordinal) }

func (r *release) environment(ordinal int) []string {
	fields := map[string]string{
		"metadata.name": nameOf(ordinal),
		"metadata.labels['apps.kubernetes.io/pod-index']": strconv.Itoa(ordinal),
		"metadata.labels['topology.kubernetes.io/zone']":  fmt.Sprint("zone-", ordinal%3),
	}
	env, references := []string{"PATH=" + os.Getenv("PATH")}, []string(nil)
	for _, e := range r.Env {
		value := strings.NewReplacer(references...).Replace(e.Value) + fields[e.ValueFrom.FieldRef.FieldPath]
		env, references = append(env, e.Name+"="+value), append(references, "$("+e.Name+")", value)
	}
	return env
}

// enter waits for the pod's link, and runs the program in the pod's root. The test's binary is not static, and so needs /lib.
const enter = `read ip
ip link set lo up; ip link set eth0 up; ip address add $ip/24 dev eth0
for dir in proc sys lib lib64; do [ ! -e /$dir ] || { mkdir -p $dir; mount --rbind /$dir $dir; }; done
mkdir -p dev/shm; mount -t tmpfs none dev/shm
touch readgate etc/hosts; mount --bind "$0" readgate; mount --bind ../hosts etc/hosts
exec chroot . /readgate "$@"`

func (r *release) start(ordinals ...int) {
	for _, i := range ordinals {
		for _, m := range r.VolumeMounts {
			must(r.t, os.MkdirAll(r.path(nameOf(i), m.MountPath), 0o700))
			for name, text := range r.volumes[m.Name] {
				must(r.t, os.WriteFile(r.path(nameOf(i), m.MountPath, name), []byte(text), 0o600))
			}
		}
		r.starts++
		p, ip := &r.pods[i], fmt.Sprint("10.0.0.", 1+r.starts)
		r.t.Log(time.Now().Format(time.StampMilli), "start", nameOf(i), ip)
		p.ip.Store(&ip)
		r.publishNames()
		log, err := os.OpenFile(r.path(nameOf(i)+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		must(r.t, err)
		cmd, exited := exec.Command("unshare", append([]string{"--mount", "sh", "-ec", enter, program}, r.Args...)...), make(chan struct{})
		cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = r.path(nameOf(i)), r.environment(i), log, log
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET} // so that it exists when Start returns
		input, err := cmd.StdinPipe()
		must(r.t, err)
		must(r.t, cmd.Start())
		run(r.t, "ip", "link", "add", fmt.Sprint("pod", r.starts), "up", "master", "pods", "type", "veth", "peer", "name", "eth0", "netns", strconv.Itoa(cmd.Process.Pid))
		fmt.Fprintln(input, ip)
		p.cmd, p.exited = cmd, exited
		go func() {
			_, _ = cmd.Wait(), log.Close() // its log says the same
			close(exited)
		}()
	}
}

func (r *release) publishNames() {
	hosts := ""
	for i := range r.pods {
		if ip := r.pods[i].ip.Load(); ip != nil {
			hosts += fmt.Sprintf("%s %s.%s\n", *ip, nameOf(i), r.domain)
		}
	}
	if !r.staleDNS {
		must(r.t, os.WriteFile(r.path("hosts"), []byte(hosts), 0o600))
	}
}

func (r *release) evict(ordinals ...int) {
	r.t.Log(time.Now().Format(time.StampMilli), "evict", ordinals)
	for _, i := range ordinals {
		must(r.t, r.pods[i].cmd.Process.Signal(syscall.SIGTERM))
	}
	for _, i := range ordinals {
		r.exits(i, 0)
	}
}

func (r *release) exits(ordinal, status int) {
	r.t.Helper()
	p := &r.pods[ordinal]
	select {
	case <-p.exited:
	case <-time.After(timeout):
		r.t.Fatalf("%s does not exit", nameOf(ordinal))
	}
	if p.ip.Store(nil); p.cmd.ProcessState.ExitCode() != status {
		r.t.Fatalf("%s ended with %v, and not with status %d", nameOf(ordinal), p.cmd.ProcessState, status)
	}
}

// deleteClaims empties the volumes of a pod that is down.
func (r *release) deleteClaims(ordinal int) {
	for _, m := range r.VolumeMounts {
		must(r.t, os.RemoveAll(r.path(nameOf(ordinal), m.MountPath)))
	}
}

// exec runs readgate in a pod, as kubectl exec would.
func (r *release) exec(ordinal int, args ...string) string {
	r.t.Helper()
	return run(r.t, r.command(ordinal, args...).Args...)
}

func (r *release) command(ordinal int, args ...string) *exec.Cmd {
	enter := []string{"nsenter", "--net", "--mount", "--root", "--wd", "--target", strconv.Itoa(r.pods[ordinal].cmd.Process.Pid), "/readgate"}
	return exec.Command("env", slices.Concat([]string{"-i"}, r.environment(ordinal), enter, args)...)
}

func (r *release) await(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (r *release) end() {
	r.load.Wait()
	for i := range r.pods {
		if p := &r.pods[i]; p.cmd != nil {
			_ = p.cmd.Process.Kill() // it may have gone
			<-p.exited
			if text := r.read(nameOf(i) + ".log"); r.t.Failed() || strings.Contains(text, "\ngoroutine ") {
				r.t.Errorf("%s:\n%s", nameOf(i), text[max(0, len(text)-6<<10):])
			}
		}
	}
}
