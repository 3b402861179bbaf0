package netns

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"trunkline/internal/relay/relaytest"
)

const (
	mtu = "1280"
	// insideVariable is set in the process that runs a test in its own namespace.
	insideVariable = "TRUNKLINE_TEST_NAMESPACE"
)

// The ranges are those kept for documentation, and no namespace has a route beyond them.
var networks = map[string]netip.Prefix{"IPv4": netip.MustParsePrefix("192.0.2.0/24"), "IPv6": netip.MustParsePrefix("2001:db8::/64")}

func TestMain(m *testing.M) {
	relaytest.RunIfChild()
	os.Exit(m.Run())
}

// onNarrowNetworks runs test for each IP version, in a process with a network namespace of its
// own. It wants so many warnings about offload from that process and its relays.
func onNarrowNetworks(t *testing.T, warnings int, test func(*testing.T, *network)) {
	for name, prefix := range networks {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(insideVariable) != "" {
				test(t, newNetwork(t, prefix))
				return
			}
			t.Parallel()
			if output := runInside(t); strings.Count(output, "segmentation offload") != warnings {
				t.Errorf("there are not %d warnings about offload:\n%s", warnings, output)
			}
		})
	}
}

// runInside runs the present test again, in a process with a network namespace of its own, and returns its output.
func runInside(t *testing.T) string {
	if output, err := isolated("nsenter", "--net=/proc/self/ns/net", "ip", "link", "add", "type", "veth").CombinedOutput(); err != nil {
		t.Skipf("needs root, ip and nsenter to make network namespaces: %v: %s", err, output)
	}
	inner := isolated(os.Args[0], "-test.v", "-test.timeout=5m", "-test.run", "^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	inner.Env = append(os.Environ(), insideVariable+"=1")
	output, err := inner.CombinedOutput()
	if err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()) {
		t.Skipf("%s", output)
	}
	if err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Fatalf("%v:\n%s", err, output)
	}
	return string(output)
}

func isolated(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(name, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	return command
}

// network is a bridge in the test's namespace, which is its first host.
type network struct {
	t      *testing.T
	prefix netip.Prefix
	hosts  []host
}

type host struct {
	addr netip.Addr
	pid  string // of a process in its namespace
}

// enter is a command that runs its arguments on the host.
func (h host) enter() []string { return []string{"nsenter", "--net", "--target", h.pid} }

func newNetwork(t *testing.T, prefix netip.Prefix) *network {
	n := &network{t: t, prefix: prefix, hosts: []host{{prefix.Addr().Next(), strconv.Itoa(os.Getpid())}}}
	n.ip(n.hosts[0], "link add bridge0 mtu "+mtu+" type bridge")
	n.raise(n.hosts[0], "bridge0")
	return n
}

// addHost returns a namespace on the bridge, which lasts as long as this process.
func (n *network) addHost() host {
	holder := isolated("cat")
	input, err := holder.StdinPipe()
	n.must(err)
	n.must(holder.Start())
	n.t.Cleanup(func() { _, _ = input.Close(), holder.Wait() })
	h := host{n.hosts[len(n.hosts)-1].addr.Next(), strconv.Itoa(holder.Process.Pid)}
	n.ip(n.hosts[0], fmt.Sprintf("link add port%d up mtu %s master bridge0 type veth peer name eth0 mtu %s netns %s", len(n.hosts), mtu, mtu, h.pid))
	n.raise(h, "eth0")
	n.hosts = append(n.hosts, h)
	return h
}

func (n *network) raise(h host, device string) {
	address := fmt.Sprintf("address add %s/%d dev %s", h.addr, n.prefix.Bits(), device)
	if h.addr.Is6() {
		address += " nodad"
	}
	n.ip(h, address)
	n.ip(h, "link set "+device+" up")
	n.ip(h, "link set lo up")
}

func (n *network) ip(h host, arguments string) {
	n.t.Helper()
	line := slices.Concat(h.enter(), []string{"ip"}, strings.Fields(arguments))
	if output, err := exec.Command(line[0], line[1:]...).CombinedOutput(); err != nil {
		n.t.Fatalf("ip %s: %v: %s", arguments, err, output)
	}
}

// fragmented counts the datagrams that did not fit, on all hosts.
func (n *network) fragmented() (count int) {
	for _, h := range n.hosts {
		v4, err := os.ReadFile("/proc/" + h.pid + "/net/snmp")
		n.must(err)
		v6, err := os.ReadFile("/proc/" + h.pid + "/net/snmp6")
		n.must(err)
		// The first row of IPv4's counters ends with FragOKs, FragFails, FragCreates and maybe more.
		rows := strings.Split(string(v4), "\n")
		first := slices.Index(strings.Fields(rows[0]), "FragOKs")
		values := slices.Concat(strings.Fields(rows[1])[first:first+2], regexp.MustCompile(`Ip6FragOKs\s+(\d+)\s+Ip6FragFails\s+(\d+)`).FindStringSubmatch(string(v6))[1:])
		for _, value := range values {
			number, err := strconv.Atoi(value)
			n.must(err)
			count += number
		}
	}
	return count
}

func (n *network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}
