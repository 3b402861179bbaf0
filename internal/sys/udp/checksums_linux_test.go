package udp

import (
	"net/netip"
	"os"
	"os/exec"
	"testing"
)

func TestATunnelsRouteLeavesOutTheHostsOwnAddress(t *testing.T) {
	const inside, setUp = "BESIDE_A_TUNNEL", "ip tuntap add dev tun0 mode tun && ip address add 192.0.2.1/24 dev tun0 && ip link set tun0 up"
	if os.Getenv(inside) == "" {
		if err := exec.CommandContext(t.Context(), "unshare", "-rn", "sh", "-c", setUp).Run(); err != nil {
			t.Skip("no tunnel can be made: ", err)
		}
		again := exec.CommandContext(t.Context(), "unshare", "-rn", "sh", "-c", setUp+` && `+inside+`=1 "$0" -test.run "$1"`, os.Args[0], t.Name())
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	bare, err := readBareRoutes()
	for address, want := range map[string]bool{"192.0.2.1": false, "192.0.2.2": true, "198.51.100.1": false} {
		if err != nil || bare.contains(netip.MustParseAddr(address)) != want {
			t.Errorf("%s in %v: want %t (%v)", address, bare, want, err)
		}
	}
}
