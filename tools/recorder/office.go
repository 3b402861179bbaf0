package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// boxes is how many office relays a run can have. Their ports and processes follow the relays'.
const boxes = 2

// enrol gives the office a new credential, which revokes the last, and reloads every relay.
func (r *run) enrol() (credential string) {
	credential = filepath.Join(r.cluster.dir, guestName()+".credential")
	args := []string{"office", "add", "--name", "berlin", "--region", "b", "--out", credential}
	if r.cluster.founded {
		args = append(args, "--url", r.cluster.url(r.anyRelay()))
	}
	entry, err := r.command(args...)
	must(err)
	file, err := os.ReadFile(r.cluster.file())
	must(err)
	file = fmt.Appendf(regexp.MustCompile(`offices: .*\n`).ReplaceAll(file, nil), "offices: [{name: berlin, region: b, credential_sha256: %q}]\n", regexp.MustCompile(`[0-9a-f]{64}`).FindString(entry))
	must(os.WriteFile(r.cluster.file(), file, 0o600))
	for _, relay := range r.all() {
		r.cluster.signal(relay, syscall.SIGHUP)
	}
	return credential
}

func (r *run) startBox(box int, credential string) {
	c, name := r.cluster, fmt.Sprint("box-", box)
	c.launch(c.size()+box, name, c.binary, "office", "run", "--credential", credential, "--name", name, "--listen", c.addr(c.size()+box, mediaPort))
}

// parent is the relay that feeds the office.
func (r *run) parent() int {
	var reply struct {
		Offices []struct{ Relays []struct{ Parent string } }
	}
	r.get(r.anyRelay(), "/offices", &reply)
	var parents []int
	for _, office := range reply.Offices {
		for _, box := range office.Relays {
			if slices.ContainsFunc(r.all(), func(relay int) bool { return relayName(relay) == box.Parent }) {
				parents = append(parents, relayNumber(box.Parent))
			}
		}
	}
	r.expect("offices", "the number of relays that feed the office", "1", fmt.Sprint(len(parents)))
	return append(parents, perRegion)[0]
}

// officeFaults has every viewer sit in one office, whose relays and parents fail. Then its credential is revoked.
func officeFaults(r *run) {
	credential := r.enrol()
	end := func(box int, sig syscall.Signal) func() {
		return func() {
			r.fault(Fault{Kind: "office", Detail: fmt.Sprint("box-", box, " ", sig)}, func() { <-r.cluster.signal(r.cluster.size()+box, sig) })
		}
	}
	start := func(box int) func() {
		return func() {
			r.fault(Fault{Kind: "office", Detail: fmt.Sprint("box-", box, " starts")}, func() { r.startBox(box, credential); time.Sleep(2 * second) })
		}
	}
	r.each(start(0), r.rest, func() { r.crash(r.parent(), 2*second, "empty") }, start(1), end(0, syscall.SIGKILL), func() { r.pause(r.parent(), 4*second) },
		start(0), func() { r.isolate(r.parent(), "both") }, end(1, syscall.SIGTERM), func() {
			r.fault(Fault{Kind: "revocation"}, func() { r.enrol() })
		}, end(0, syscall.SIGKILL), start(0))
}

// checkOffices wants only the audience on an office relay, and nobody there from a second after its revocation. Nobody anywhere gets another meeting's media.
func (c *checker) checkOffices() {
	revoked, served := never, 0
	if i := slices.IndexFunc(c.Faults, func(f Fault) bool { return f.Kind == "revocation" }); i >= 0 {
		revoked = c.Faults[i].To + second
	}
	for _, p := range c.People {
		for _, k := range p.Conns {
			served += int(bit(k.Office && k.MediaUp != 0, 0))
			if k.Office && (p.Sender || p.Kind == "host" || p.Kind == "speaker" || k.From > revoked) {
				c.violate("offices", k.From, "%s is sent to the office relay by %s", p, relayName(k.Relay))
			}
		}
		for _, g := range p.Got {
			office := p.Conns[g.Conn].Office
			c.Checked["offices"] += int(bit(office, 0))
			if !g.Damaged && c.People[g.Sender].Room != p.Room || office && g.Captured > revoked {
				c.violate("offices", g.At, "%s gets %s of %s, from an office relay: %t", p, c.People[g.Sender], c.People[g.Sender].Room, office)
			}
		}
	}
	if revoked != never {
		c.counts["connections to an office relay"] = served
		if served == 0 {
			c.violate("offices", revoked, "no viewer has played from the office relay")
		}
	}
}

// officeOutlives replaces every relay that an office's credential names.
func officeOutlives(r *run) {
	r.startBox(0, r.enrol())
	r.each(r.rest, func() { r.join("empty", r.inEach(3, 4, 5)...) }, func() { r.leave(r.inEach(0, 1, 2)...) }, r.muster,
		func() { r.crash(r.parent(), 2*second, "kept") }, func() { r.parent() }, func() {
			r.fault(Fault{Kind: "revocation"}, func() { r.enrol(); time.Sleep(10 * second) }) // relays with no file follow within that
		})
}
