package helm_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/goccy/go-yaml"

	"trunkline/internal/config"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/needs"
	"trunkline/internal/relay/relaytest"
)

func TestMain(m *testing.M) { rig.Main(m) }

// object has what a kubelet would read of the chart's ConfigMap and StatefulSet.
type object struct {
	Kind string
	Data map[string]string
	Spec struct {
		Template struct {
			Spec struct{ Containers []container }
		}
	}
}

type container struct {
	Args      []string
	Env       []struct{ Name string }
	Mounts    []map[string]string `yaml:"volumeMounts"`
	Liveness  probe               `yaml:"livenessProbe"`
	Readiness probe               `yaml:"readinessProbe"`
}

type probe struct {
	Get struct{ Scheme, Path string } `yaml:"httpGet"`
}

const (
	httpsPort = "7443"
	values    = "image=trunkline,publicHost=$(HOST_IP),listenHost=$(HOST_IP),ports.https=" + httpsPort
)

func helm(t *testing.T, args ...string) ([]byte, error) {
	program, err := exec.LookPath("helm")
	needs.Program(t, err)
	return exec.CommandContext(t.Context(), program, append(args, "./trunkline", "--kube-version=1.35.0")...).CombinedOutput()
}

func render(t *testing.T) map[string]object {
	text, err := helm(t, "template", "east", "--set", values)
	if err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	objects := map[string]object{}
	for document := range bytes.SplitSeq(text, []byte("\n---\n")) {
		var o object
		rig.Must(o, yaml.Unmarshal(document, &o))(t)
		objects[o.Kind] = o
	}
	return objects
}

func TestTheChartLintsAndRefusesWhatCannotWork(t *testing.T) {
	if text, err := helm(t, "lint", "--strict", "--set", "image=trunkline,publicHost=$(NODE_NAME).example.com"); err != nil {
		t.Errorf("%v: %s", err, text)
	}
	for bad, want := range map[string]string{"image=": "set image", "publicHost=meet.example.com": "must differ", "minRelays=2": "from 3 to 64"} {
		if text, err := helm(t, "template", "east", "--set", values+","+bad); err == nil || !bytes.Contains(text, []byte(want)) {
			t.Errorf("%s gives %v: %s", bad, err, text)
		}
	}
}

// nodeIP gives each pod a loopback address that no other test process has.
func nodeIP(ordinal int) string {
	return fmt.Sprintf("127.%d.%d.%d", 128+os.Getpid()>>8%127, byte(os.Getpid()), 1+ordinal)
}

// startPod runs the relay's container as a process, with its volumes under root.
func startPod(t *testing.T, c container, root string, volumes map[string]string, ordinal int) *exec.Cmd {
	env := map[string]string{"POD_NAME": fmt.Sprint("east-", ordinal), "HOST_IP": nodeIP(ordinal), "ZONE": fmt.Sprint("zone-", ordinal%3)}
	peers := fmt.Sprintf("%s:%[4]s,https://%[2]s:%[4]s,https://%[3]s", nodeIP(0), nodeIP(1), nodeIP(2), httpsPort)
	replaced := []string{"=/", "=" + root + "/", "east-peers.default.svc", peers}
	for _, variable := range c.Env {
		replaced = append(replaced, "$("+variable.Name+")", env[variable.Name])
	}
	for _, mount := range c.Mounts {
		if from, path := volumes[mount["name"]], filepath.Join(root, mount["mountPath"]); from != "" {
			rig.Must(path, os.RemoveAll(path))(t)
			rig.Must(path, os.CopyFS(path, os.DirFS(from)))(t)
		}
	}
	pod := exec.CommandContext(t.Context(), rig.Must(rig.Build())(t), strings.Fields(strings.NewReplacer(replaced...).Replace(strings.Join(c.Args, " ")))...)
	pod.Stderr = t.Output()
	rig.Must(pod, pod.Start())(t)
	t.Cleanup(func() { _ = pod.Wait() })
	return pod
}

// await is as a kubelet, which verifies no certificate.
func (p probe) await(t *testing.T, ordinals ...int) {
	kubelet := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	for _, ordinal := range ordinals {
		url := p.Get.Scheme + "://" + nodeIP(ordinal) + ":" + httpsPort + p.Get.Path
		relaytest.Await(t, url, func() bool {
			reply, err := kubelet.Get(url)
			return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
		})
	}
}

func TestTheChartsPodsBeginAClusterGrowRollAndShrink(t *testing.T) {
	objects := render(t)
	c := objects["StatefulSet"].Spec.Template.Spec.Containers[0]
	volumes := map[string]string{"config": t.TempDir(), "secrets": t.TempDir(), "tls": t.TempDir()}
	rig.Must(c, os.WriteFile(filepath.Join(volumes["config"], "cluster.yaml"), []byte(objects["ConfigMap"].Data["cluster.yaml"]), 0o600))(t)
	rig.Must(c, os.WriteFile(filepath.Join(volumes["secrets"], "cluster.key"), []byte(config.NewKey()), 0o600))(t)
	relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "unused", Relays: 1}).
		WriteCertificate(config.TLS{CertFile: filepath.Join(volumes["tls"], "tls.crt"), KeyFile: filepath.Join(volumes["tls"], "tls.key")})

	pods, disks := map[int]*exec.Cmd{}, t.TempDir()
	start := func(ordinals ...int) {
		for _, ordinal := range ordinals {
			pods[ordinal] = startPod(t, c, filepath.Join(disks, fmt.Sprint(ordinal)), volumes, ordinal)
		}
		c.Liveness.await(t, ordinals...)
	}
	stop := func(ordinals ...int) {
		for _, ordinal := range ordinals {
			rig.Must(c, pods[ordinal].Process.Signal(syscall.SIGTERM))(t)
		}
		for _, ordinal := range ordinals {
			rig.Must(c, pods[ordinal].Wait())(t)
		}
	}
	start(0) // which must live while it waits for the other founders
	start(1, 2, 3, 4)
	c.Readiness.await(t, 0, 1, 2, 3, 4)
	for _, ordinal := range []int{4, 0} {
		stop(ordinal)
		start(ordinal)
		c.Readiness.await(t, ordinal)
	}
	stop(3, 4)
	c.Readiness.await(t, 0, 1, 2)
	stop(2) // of only three
	start(2)
	c.Readiness.await(t, 0, 1, 2)
}

func TestANodesAddressMayBeOfEitherFamily(t *testing.T) {
	_, rest, _ := strings.Cut(strings.Join(render(t)["StatefulSet"].Spec.Template.Spec.Containers[0].Args, " "), "--link-advertise=")
	for _, ip := range []string{"192.0.2.1", "2001:db8::1"} {
		var address config.Address
		if err := address.UnmarshalText([]byte(strings.ReplaceAll(strings.Fields(rest)[0], "$(HOST_IP)", ip))); err != nil || address.Addr().String() != ip {
			t.Errorf("%s gives %v, %v", ip, address, err)
		}
	}
}
