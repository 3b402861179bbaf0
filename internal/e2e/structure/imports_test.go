package structure

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
)

// drivers are the packages under internal that may do I/O, besides the lab's. Every other is
// protocol logic, which is given events, the time and randomness. So a new package is checked unasked.
var drivers = strings.Fields(`
	activity/service
	backbone
	config config/certs config/strictyaml
	edge/shard
	office/driver
	hold/service membership/service
	admin captioning ingest inquiry stream sys/logs visits/netcheck visits/orphans visits/visitlog visits/visitreport visits webhook
	recording/bridge recording/bucket recording/export recording/recordingtest recording/replay recording/replica recording/service recording/transfer
	relay relay/relaytest
	auth/issuers signal/server auth/signin auth/token signal/whip
	store/disklog store/persist store/moderation store/session
	sys/durable sys/ffmpeg sys/hugepages sys/memnet sys/mono sys/outbound sys/polledws sys/portshare sys/schedule sys/threads sys/udp
	base/rtmp base/titles webrtc/mixer webrtc/icetcp webrtc/turnserver`)

// labLogic is the part of the lab that is held to the same rule.
var labLogic = strings.Fields("lab/agenda lab/netem")

// lent is what protocol logic may name of a driver: types, constants, and functions that do no I/O.
var lent = map[string][]string{
	"mono": {"Time", "Never"},
	"udp":  {"Path"},

	"config":     {"Cluster"},
	"moderation": strings.Fields("Standing HostList Request Caller Outcome EntryOf VoidsFor ErrInvalid ErrEnded ErrChanged ErrSuperseded"),
	"session":    strings.Fields("ID State Terms Hand Events Reason ErrEnded ErrNoQuorum ErrSuperseded"),
	"shard":      {"Attachment"},
	"token":      strings.Fields("Claims ClockSkew Verify UnderAny OtherName FullName HashLength OwnIssuer ErrExpired ErrTooEarly ErrSignature ErrAwaitingKeys"),
}

// excused has, by file, exactly the impurities that are meant.
var excused = map[string][]string{
	// pion's DTLS blocks, so it has a goroutine. The simulator stands in for rtc.Conn.
	"internal/webrtc/rtc/handshake.go": {"has a channel", "imports net", "imports os", "starts a goroutine", "uses sync.Mutex"},
	"internal/webrtc/rtc/alerts.go":    {"starts a goroutine", "uses time.Now"},
	// ICE's passwords and transaction ids must not follow from a seed.
	"internal/webrtc/rtc/ice.go":     {"imports crypto/rand"},
	"internal/webrtc/rtc/session.go": {"imports crypto/rand"},
}

var (
	forbiddenImports = strings.Fields("net net/http os os/exec os/signal syscall golang.org/x/sys/unix crypto/rand")
	forbiddenNames   = strings.Fields(`time.Now time.Since time.Until time.Sleep time.After time.AfterFunc time.Tick
		time.NewTimer time.NewTicker sync.Mutex sync.RWMutex sync.Cond sync.WaitGroup context.WithTimeout context.WithDeadline`)
	// seeded is all of math/rand that does not draw from the global source. Read and Text are crypto/rand's.
	seeded = strings.Fields("Rand Source PCG ChaCha8 New NewPCG NewChaCha8 Read Text")
)

// internalName is a package's path below internal, from its folder or its import path.
func internalName(path string) (string, bool) {
	return strings.CutPrefix(strings.TrimPrefix(path, "trunkline/"), "internal/")
}

func isDriver(name string) bool {
	return slices.Contains(drivers, name) || strings.HasPrefix(name, "lab/") && !slices.Contains(labLogic, name)
}

func importPath(spec *ast.ImportSpec) string { return strings.Trim(spec.Path.Value, `"`) }

// impurities lists, sorted, what would keep a file from being simulated.
func impurities(file *ast.File) (found []string) {
	borrowed := map[string][]string{} // the part of lent that the file imports
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ImportSpec:
			name, internal := internalName(importPath(node))
			borrowed[path.Base(name)] = lent[path.Base(name)]
			if slices.Contains(forbiddenImports, name) || internal && isDriver(name) && lent[path.Base(name)] == nil {
				found = append(found, "imports "+name)
			}
		case *ast.GoStmt:
			found = append(found, "starts a goroutine")
		case *ast.ChanType:
			found = append(found, "has a channel")
		case *ast.SelectorExpr:
			left, ok := node.X.(*ast.Ident)
			if !ok {
				break
			}
			name, allowed := left.Name+"."+node.Sel.Name, borrowed[left.Name]
			if left.Name == "rand" {
				allowed = seeded
			}
			if slices.Contains(forbiddenNames, name) || allowed != nil && !slices.Contains(allowed, node.Sel.Name) {
				found = append(found, "uses "+name)
			}
		}
		return true
	})
	slices.Sort(found)
	return slices.Compact(found)
}

func TestProtocolLogicDoesNoIO(t *testing.T) {
	files, packages := parseTree(t)
	for _, name := range slices.Concat(drivers, labLogic) {
		if packages["internal/"+name] == nil {
			t.Errorf("there is no package %s", name)
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(packages)) {
		if name, internal := internalName(dir); dir != "protocol" && (!internal || isDriver(name)) {
			continue
		}
		for _, file := range packages[dir] {
			name := files.File(file.Pos()).Name()
			if found := impurities(file); !slices.Equal(found, excused[name]) {
				t.Errorf("%s %q, and is excused %q: leave that to a driver", name, found, excused[name])
			}
		}
	}
}

func TestImpuritiesAreFound(t *testing.T) {
	const source = `package p
		import ("os"; "trunkline/internal/sys/mono"; "trunkline/internal/edge/shard"; "trunkline/internal/store/persist"; "trunkline/internal/base/wire")
		func f(mono.Time, chan int) { go g(time.Now, mono.Now, rand.New, rand.Int64N, shard.Start, shard.Attachment{}) }`
	file, err := parser.ParseFile(token.NewFileSet(), "", source, 0)
	if err != nil {
		t.Fatal(err)
	}
	want := []string{"has a channel", "imports os", "imports store/persist", "starts a goroutine", "uses mono.Now", "uses rand.Int64N", "uses shard.Start", "uses time.Now"}
	if got := impurities(file); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// A check that ran the relay's own logic would share its mistakes.
func TestTheAuditSharesNoLogicWithTheRelay(t *testing.T) {
	shared := strings.Fields("base/wire base/media base/units sys/mono sys/preload")
	files, packages := parseTree(t)
	for _, audit := range []string{"audit", "linkaudit", "oracle", "synth", "witness"} {
		if packages["internal/lab/"+audit] == nil {
			t.Errorf("there is no package lab/%s", audit)
		}
		for _, file := range packages["internal/lab/"+audit] {
			for _, spec := range file.Imports {
				if name, internal := internalName(importPath(spec)); internal && !strings.HasPrefix(name, "lab/") && !slices.Contains(shared, name) {
					t.Errorf("%s imports %s", files.File(file.Pos()).Name(), name)
				}
			}
		}
	}
}
