package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/config/strictyaml"
)

const samplePath = "testdata/cluster.yaml"

// loadEdited loads the sample with pairs of old and new text replaced. A key file lies beside it.
func loadEdited(t *testing.T, key string, edits ...string) (*Cluster, error) {
	t.Helper()
	t.Setenv("TRUNKLINE_KEY", key)
	sample, err := os.ReadFile(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	for name, text := range map[string]string{"c.yaml": strings.NewReplacer(edits...).Replace(string(sample)), "c.key": key + "\r\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Load(filepath.Join(dir, "c.yaml"))
}

func TestLoad(t *testing.T) {
	t.Setenv("TRUNKLINE_KEY", NewKey())
	got, err := Load(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	want := &cluster.Layout{
		Epoch: 2,
		Regions: []cluster.Region{
			{Name: "east", Relays: []cluster.Relay{{ID: cluster.IDOf("east-1"), Name: "east-1"}}},
			{Name: "west", Relays: []cluster.Relay{{ID: cluster.IDOf("west-1"), Name: "west-1", Region: 1}}},
		},
		Trunks: []cluster.Trunk{{Between: [2]int{0, 1}, Delay: 30 * time.Millisecond}},
	}
	if !reflect.DeepEqual(got.Layout, want) || got.Limits.MaxAttendees != 2000 || got.Limits.MaxSlots != 64 {
		t.Errorf("%+v, %+v", got.Layout, got.Limits)
	}
	for name, want := range map[string]string{
		"east-1": "{east-1 testdata/data/east-1 {192.0.2.1:7000 192.0.2.1:7000} {192.0.2.1:7001 [192.0.2.1:7001] {false 192.0.2.1:8080 [192.0.2.1:8080]}} {192.0.2.1:8080 http://192.0.2.1:8080 {  { false }}}}",
		"west-1": "{west-1 /var/lib/trunkline {[::]:7000 192.0.2.2:7000} {[::]:7001 [198.51.100.2:7001 [2001:db8::2]:7001] {false 127.0.0.1:8080 []}} {127.0.0.1:8080 https://west-1.example.com {  { false }}}}",
	} {
		if relay, err := got.Relay(name); err != nil || fmt.Sprint([]any{relay.Name, relay.DataDir, relay.Link, relay.Media, relay.HTTP}) != "["+strings.TrimSuffix(want[1:], "}")+"]" {
			t.Errorf("%v, %v", relay, err)
		}
	}
	if _, err := got.Relay("north-1"); err == nil {
		t.Error("found a relay that is not there")
	}
}

func TestEverySourceOfTheKey(t *testing.T) {
	for _, key := range []string{NewKey(), strings.Repeat("01", 32)} {
		for _, line := range []string{"key_env: TRUNKLINE_KEY", "key_file: c.key", "key: " + key} {
			got, err := loadEdited(t, key, "key_env: TRUNKLINE_KEY", line)
			if err != nil || fmt.Sprintf("%x", got.Key[:]) != key {
				t.Errorf("%s: %v", line, err)
			}
		}
	}
}

func TestMistakes(t *testing.T) {
	key := NewKey()
	for want, edits := range map[string][]string{
		"1: the cluster key is missing":             {"key_env: TRUNKLINE_KEY", ""},
		"1: key: the cluster key must be 64":        {"key_env: TRUNKLINE_KEY", "key: " + key + "0"},
		"1: key_env: this environment variable":     {"TRUNKLINE_KEY", key},
		"1: key_env: key already gives":             {"epoch: 2", "key: " + key},
		`zone: "a b" is not a name`:                 {"name: west-1", "name: west-1\n        zone: a b"},
		"4: limits.max_attendees: must not":         {"2000", "-1"},
		`13: regions[1].name: there is already`:     {"name: west\n", "name: east\n"},
		`there is already a relay "east-1"`:         {"name: west-1", "name: east-1"},
		`"costarring" and "liquid" have the same`:   {"name: east-1", "name: costarring", "name: west-1", "name: liquid"},
		`"a/b" is not a name`:                       {"name: east-1", "name: a/b"},
		"is not an address and a port":              {"192.0.2.1:7000", "192.0.2.256:7000"},
		"the port must not be 0":                    {"192.0.2.1:8080", "192.0.2.1:0"},
		`17: regions[1].relays[0].link: it listens`: {`, advertise: "192.0.2.2:7000"`, ""},
		"0.0.0.0:7000 is not an address that":       {"192.0.2.2:7000", "0.0.0.0:7000"},
		"11: regions[0].relays[0].media.listen: UDP address 192.0.2.1:7000 is already used for east-1's link": {"192.0.2.1:7001", "192.0.2.1:7000"},
		"192.0.2.1:7001 is already used for east-1's media":                                                   {"198.51.100.2:7001", "192.0.2.1:7001"},
		"UDP port 7000 is already used for west-1's link":                                                     {`":7001"`, `"0.0.0.0:7000"`},
		"19: regions[1].relays[0].http.url: must be like":                                                     {"https://", "ftp://"},
		`21: trunks[0].between[1]: there is no region "north"`:                                                {"[east, west]", "[east, north]"},
		"22: trunks[0].cap: must be at least 1Mbps":                                                           {"delay: 30ms", "cap: 0Mbps"},
		"22: trunks[0].cost: must be a time of at most":                                                       {"delay: 30ms", "cost: 2m"},
		"22: trunks[0].dscp: must be from 0 to 63":                                                            {"delay: 30ms", "dscp: 64"},
		"token_issuers[0].jwks_url: must start with https":                                                    {"epoch: 2", "token_issuers: [{issuer: i, audience: a, jwks_url: \"http://login.example/k\"}]"},
		`token_issuers[0]: the key "audience" is missing`:                                                     {"epoch: 2", "token_issuers: [{issuer: i, jwks_url: \"https://login.example/k\"}]"},
		"two different regions":                                                                               {"[east, west]", "[east, east]"},
		"22: trunks[1].between: there is alr":                                                                 {"    delay: 30ms", "  - between: [west, east]"},
	} {
		_, err := loadEdited(t, key, edits...)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), key) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func writeAndLoad(t *testing.T, edit func(*File)) (*Cluster, error) {
	t.Helper()
	var file File
	if _, err := strictyaml.ReadFile(samplePath, &file); err != nil {
		t.Fatal(err)
	}
	edit(&file)
	path := filepath.Join(t.TempDir(), "c.yaml")
	if err := file.Write(path); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestTheOperatorsWordOnRoutes(t *testing.T) {
	got, err := loadEdited(t, NewKey(), "delay: 30ms", "cap: 50Mbps\n    cost: 20ms\n    dscp: 34", "name: west\n", "name: west\n    transit: false\n")
	if err != nil {
		t.Fatal(err)
	}
	layout, west := got.Layout, cluster.IDOf("west-1")
	want := cluster.Trunk{Between: [2]int{0, 1}, Cap: 50e6, Cost: 20 * time.Millisecond, DSCP: 34}
	if marks := layout.Marks(cluster.IDOf("east-1")); layout.Trunks[0] != want || layout.Regions[0].Terminal || !layout.Regions[1].Terminal || len(marks) != 1 || marks[west] != 34 {
		t.Errorf("%+v, with the marks %v", layout, marks)
	}

	north := `  - name: north
    relays: [{name: n, data_dir: n, link: {listen: "192.0.2.3:1"}, media: {listen: "192.0.2.3:2"}, http: {listen: "192.0.2.3:3"}}]
trunks:
  - between: [west, north]`
	for region, refused := range map[string]bool{"west": true, "east": false} {
		name := "name: " + region + "\n"
		_, err := loadEdited(t, NewKey(), "trunks:", north, name, name+"    transit: false\n")
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "every path from east to north crosses a region with transit: false") {
			t.Errorf("with no transit through %s: %v", region, err)
		}
	}
}

func TestAWrittenFileReadsBack(t *testing.T) {
	t.Setenv("TRUNKLINE_KEY", NewKey())
	want, _ := Load(samplePath)
	got, err := writeAndLoad(t, func(*File) {})
	if err != nil {
		t.Fatal(err)
	}
	got.Relays[0].DataDir = want.Relays[0].DataDir // relative to the file
	got.Source, got.dir = want.Source, want.dir
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got.Relays, want.Relays)
	}
}

func TestWhatTheLinkHeaderHasRoomFor(t *testing.T) {
	_, err := writeAndLoad(t, func(f *File) { f.Regions = make([]Region, wire.MaxRegions+1) })
	if err == nil || !strings.Contains(err.Error(), "1 to 24 regions") {
		t.Error(err)
	}
	_, err = writeAndLoad(t, func(f *File) {
		for range wire.MaxRelaysPerRegion {
			f.Regions[0].Relays = append(f.Regions[0].Relays, f.Regions[0].Relays[0])
		}
	})
	if err == nil || !strings.Contains(err.Error(), "1 to 64 relays") {
		t.Error(err)
	}
}
