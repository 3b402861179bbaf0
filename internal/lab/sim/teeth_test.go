package sim_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/sim"
)

// edit replaces text in one file of the product, whose path is from internal.
type edit struct{ file, old, new string }

// mutants are the product with one protection taken out. Each must break a promise in a scenario
// that the product itself passes.
var mutants = []struct {
	name, scenario, breaks string
	edits                  []edit
}{
	{"a copy takes its tickets with it", "gateway-crash", audit.OneCopy, []edit{
		{"backbone/cascade/tickets.go", "c.tickets = c.tickets.Without(share)", ""},
	}},
	{"a copy gets only its own share of the tickets", "both-gateways", sim.EntersOnce, []edit{
		{"backbone/cascade/tickets.go", "share.Without(to.Ticket())", "fw.Mesh.Issue().Without(to.Ticket())"},
	}},
	{"a hop needs a ticket", "ring", audit.NoLoops, []edit{
		{"backbone/cascade/tickets.go", "!share.Has(to.Ticket())", "c.sent.has(to)"},
		{"backbone/cascade/forward.go", " && c.tickets.Has(b.peer.Ticket())", ""},
	}},
	{"a vote's ack waits for its commit", "show", audit.MessagesSurvive, []edit{
		{"activity/requests.go", "q.cursor != 0 && r.node.streams.Committed(r.topic, q.cursor)", "q.written"},
		{"activity/requests.go", "voteBatch = 400", "voteBatch = 3100"}, // so that every crash finds some
	}},
	{"a repeat has the id of its post", "show", audit.MessagesSurvive, []edit{
		{"activity/posts.go", "q.Key, item.Participant", "strconv.Itoa(int(q.due)), item.Participant"},
	}},
	{"a person has one vote", "show", audit.MessagesSurvive, []edit{
		{"activity/board/board.go", "if v.Choice != old.Choice {\n\t\te.totals[old.Choice]--", "if true {"},
	}},
	{"what is backstage stays there", "show", audit.MessagesSurvive, []edit{
		{"activity/board/view.go", "!e.deleted() && (!e.Backstage || sight >= Stage)", "!e.deleted()"},
	}},
	{"items come in their order", "show", audit.MessagesSurvive, []edit{
		{"activity/board/view.go", "return a.Compare(b.Place)", "return b.Compare(a.Place)"},
	}},
	{"earlier chat can be read", "show", audit.MessagesSurvive, []edit{
		{"activity/requests.go", "r.spend(q, usePage)", "refusedUnknown"},
	}},
	{"a link has a lease", "split", audit.Resume3s, []edit{
		{"backbone/link/link.go", "now, now, now.Add(l.lease())", "now, now, now.Add(time.Hour)"},
	}},
	{"all sides favour one part of a split region", "split", sim.OneLink, []edit{
		{"backbone/mesh/election.go", " && q.claimant().beats(p.claimant(), e.byName)", " && false"},
		{"backbone/mesh/gateway.go", "if outranked {", "if false {"},
		{"backbone/mesh/gateway.go", "yields: outranked", "yields: false"},
		{"backbone/mesh/mesh.go", "m.suspect(now, peer)", ""}, // or the greater parts wait for the lesser's gateways
	}},
	{"a write needs a majority", "last-ack", audit.AcksSurvive, []edit{
		{"store/quorum/cell.go", "return int(c.size)/2 + 1", "return 1"},
	}},
	{"an acknowledgement waits for its save", "rejoin", audit.AcksSurvive, []edit{
		{"signal/signalling/requests.go", "s.save(&protocol.Message{Type: protocol.Ack, ID: m.ID}, m.due, m.View)", "s.conn.ack(m.ID); s.record.Write(s.state, func(error) {})"},
	}},
	{"a resume finds its session", "blip-then-crash", audit.AcksSurvive, []edit{
		{"signal/signalling/session.go", "resumed(held session.State, err error) {", "resumed(held session.State, err error) { err = session.ErrEnded"},
	}},
	{"a resume is superseded only by a later one", "blip-then-crash", audit.AcksSurvive, []edit{
		{"signal/signalling/session.go", "resumed(held session.State, err error) {", "resumed(held session.State, err error) { err = session.ErrSuperseded"},
	}},
	{"a newcomer is told of the sources", "rejoin", audit.Resume3s, []edit{
		{"edge/directory/meeting.go", "if mb.Sees(e) && mayKnowOf(e) {", "if false {"},
	}},
	{"a relay starts from its log", "cluster-restart", audit.AcksSurvive, []edit{
		{"store/quorum/node.go", "saved [][]byte) (*Node, error) {", "saved [][]byte) (*Node, error) { saved = nil"},
		// Clients that restate their sessions would make up for the logs.
		{"store/quorum/verdict.go", "attended() bool {", "attended() bool { if h != nil { return false }"},
	}},
	{"a relay listens on when a peer rejoins", "rejoin", audit.Resume3s, []edit{
		// It is deaf to media only. The clients of one that hears nothing move away in time.
		{"backbone/mesh/view.go", "type view struct {", "type view struct { deafUntil mono.Time"},
		{"backbone/mesh/mesh.go", "arrived mono.Time, packet []byte) {", "arrived mono.Time, packet []byte) { if prefix, _ := wire.ParsePrefix(packet); now < m.deafUntil && (prefix.Type == wire.Media || prefix.Type == wire.FEC) { return }"},
		{"backbone/mesh/linker.go", "lk.upper.PeerUp(now, peer)", "lk.upper.PeerUp(now, peer); if !peer.OnTrunk() && lk.deafUntil == 0 && now.Sub(lk.awake) > 6e9 { lk.deafUntil = now.Add(5e9) }"},
	}},
	{"parity is rationed, and does not follow every packet", "rejoin", audit.OneCopy, []edit{
		{"backbone/link/queue.go", "l.sendMedia(now, &l.header, item.payload, padTo)", "l.sendMedia(now, &l.header, item.payload, padTo); l.sendFEC(now, run{l.sent.End() - 2, l.sent.End()}, -1e9)"},
	}},
	{"packets leave in the order of their numbers", "rejoin", audit.OrderedOnce, []edit{
		{"edge/fanout/writer.go", "type Writer struct {", "type Writer struct { held []byte; heldHeader int"},
		{"edge/fanout/packet.go", "w.conn.Link.SendRTP(packet, payload)", `if number%500 == 499 && w.held == nil { w.held, w.heldHeader = slices.Concat(packet, payload), len(packet); return 0 }
			w.conn.Link.SendRTP(packet, payload); if w.held != nil { w.conn.Link.SendRTP(append(w.conn.Link.Buffer(), w.held[:w.heldHeader]...), w.held[w.heldHeader:]); w.held = nil }`},
	}},
	{"a resend needs a report of loss", "rejoin", audit.OrderedOnce, []edit{
		{"edge/fanout/feedback.go", "return arrived && ", "return r != nil && flags == 0 && number%500 == 499 || arrived && "},
		{"edge/subscribe/rtcp.go", "} else if s.chases", "} else if seq, _ := sub.out.Original(packet); !packet.Padding { sub.resend(now, s, seq) } else if s.chases"},
	}},
	{"a sender's home gates keyframes", "gateway-crash", audit.KeyframeRate, []edit{
		{"edge/publish/gate.go", " || now < g.opensAt", ""},
	}},
	{"a pacer ends the loop's tick", "packed-gateway", audit.Resume3s, []edit{
		{"sys/schedule/ticks.go", "min(until, sendBy)", "until"},
	}},
	{"the relay says why a stage is low", "thin-trunk", audit.ExplicitRefusal, []edit{
		{"edge/subscribe/status.go", "func (s *slot) report(now mono.Time) {", "func (s *slot) report(now mono.Time) { if now > 0 { return }"},
	}},
	{"facts are saved", "webhooks-in-a-cut", sim.Reported, []edit{
		{"store/stream/node.go", "n.restore(frame)", "_ = frame"},
	}},
	{"a reporter goes on from the newest outbox", "webhooks-in-a-cut", sim.Reported, []edit{
		{"webhook/reporter/election.go", "n.outbox.beginTerm(e.ballot)", "n.restore(nil); n.outbox.Version, n.votes = e.ballot, votes{Promised: e.ballot}"},
	}},
	{"a gap parts two meetings of one name", "webhooks-in-a-cut", sim.Reported, []edit{
		{"webhook/facts/sweep.go", "part.from > chains[len(chains)-1].due", "false"},
	}},
	{"a request that was held up loses to its caller's next", "rulings-held-up", sim.RulingsHold, []edit{
		{"store/moderation/ledger/write.go", "case own && !w.Stamp.follows(standing.Stamp), standing.Stamp.follows(w.Stamp):", "case false:"},
	}},
	{"a conditional write is refused after what it did not see", "rulings-in-six-parts", sim.RulingsHold, []edit{
		{"store/moderation/ledger/write.go", "if w.IfSeen && (version > w.Seen ||", "if w.IfSeen && (false ||"},
	}},
	{"a relay in a partition decides nothing by itself", "rulings-in-a-cut", sim.RulingsHold, []edit{
		{"store/moderation/decision/asker.go", "idle && n.view.InTouch:", "(idle || !able):"},
	}},
	{"a relay starts from its log of rulings", "rulings-in-a-cut", sim.RulingsHold, []edit{
		{"store/moderation/ledger/node.go", "			n.table.add(ruling)\n", ""},
	}},
	{"an entry expires", "last-ack", sim.NothingLeft, []edit{
		{"backbone/cascade/directory.go", "now >= e.expires", "false"},
	}},
}

func TestTheScenariosOfMutantsPass(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/*.yaml") // the pattern is valid
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			runFile(t, path)
		})
	}
}

func TestMutantsAreCaught(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it compiles the product once for each mutant")
	}
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay(t, mutant.edits),
				"-run", "^TestScenario$", ".", "-scenario", filepath.Join("testdata", mutant.scenario+".yaml")).CombinedOutput()
			if err == nil || !strings.Contains(string(output), mutant.breaks+" (") {
				t.Errorf("without it, %s does not break %s:\n%s", mutant.scenario, mutant.breaks, output)
			}
		})
	}
}

// overlay writes edited copies of files, and returns the path of what go's -overlay flag needs to build with them.
func overlay(t *testing.T, edits []edit) string {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, copies := t.TempDir(), map[string]string{}
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join("../..", e.file))
		check(err)
		from, edited := copies[original]
		if !edited {
			from, copies[original] = original, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		}
		text, err := os.ReadFile(from)
		check(err)
		if count := strings.Count(string(text), e.old); count != 1 {
			t.Fatalf("%s has %q %d times: bring this mutant up to date", e.file, e.old, count)
		}
		check(os.WriteFile(copies[original], []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o600))
	}
	text, err := json.Marshal(struct{ Replace map[string]string }{copies})
	check(err)
	path := filepath.Join(dir, "overlay.json")
	check(os.WriteFile(path, text, 0o600))
	return path
}
