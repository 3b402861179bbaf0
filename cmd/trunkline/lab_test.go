package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const smokeScenario = "../../scenarios/smoke.yaml"

func TestLabCheckScalesTheAudience(t *testing.T) {
	if code, out, errs := runLine(t, "lab check --audience 0.5 "+smokeScenario); code != 0 || !strings.Contains(out, "attendees 15, senders 4") {
		t.Errorf("exit %d: %s%s", code, out, errs)
	}
}

func TestLabCheckScalesEachZonesRelays(t *testing.T) {
	code, out, errs := runLine(t, "lab check --audience 0.25 --relays 0.25 ../../scenarios/global-bad-day.yaml")
	if code != 0 || !strings.Contains(out, "relays 81, trunks 21, meetings 201, attendees 26500") {
		t.Errorf("exit %d: %s%s", code, out, errs)
	}
}

func TestLabRefusesBadInputBeforeItStarts(t *testing.T) {
	dir := t.TempDir()
	bad := filepath.Join(dir, "bad.yaml")
	if err := os.WriteFile(bad, []byte("regions: {east: 1}\nmeetings:\n  - {name: m, senders: {west: 1}}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	run := "lab run " + smokeScenario
	shared := run + " --record " + dir + "/record --index 1 --hosts "
	for line, cause := range map[string]string{
		"lab check " + bad:                           "bad.yaml:3",
		"lab run " + bad:                             `no region "west"`,
		run + " --audience 50":                       "a tenth is 0.1",
		run + " --relays 0":                          "a quarter is 0.25",
		run + " --audience NaN":                      "a tenth is 0.1",
		run + " --report " + dir + "/no/report":      "no such file",
		run + " --keep " + dir:                       "is not empty",
		run + " --relay-binary " + dir + "/missing":  "start relay east-1",
		"lab matrix " + smokeScenario + " " + dir:    "bad.yaml:3",
		"lab matrix " + t.TempDir():                  "holds no .yaml file",
		run + " --hosts 127.0.0.1":                   "must be used together",
		shared + "127.0.0.1":                         "counts from 0",
		shared + "127.0.0.1,127.0.0.1":               "named twice",
		shared + "127.0.0.1,0.0.0.0":                 "the others reach",
		shared + "127.0.0.1,127.0.0.1:x":             "a port is from",
		shared + "127.0.0.1,127.0.0.2 --html " + bad: "comes from lab merge",
		"lab merge " + bad:                           "no whole record",
		"lab invent":                                 "--seed",
		"demo --for 0s":                              "above zero",
		"demo --listen 127.0.0.1":                    "--listen",
	} {
		if code, _, errs := runLine(t, line); code != exitBadInput || !strings.Contains(errs, cause) {
			t.Errorf("%s: exit %d, %q; want %q", line, code, errs, cause)
		}
	}
}

func TestLabInventsScenariosThatItAccepts(t *testing.T) {
	code, text, errs := runLine(t, "lab invent --seed 7 --relays 9 --crowd 3")
	path := filepath.Join(t.TempDir(), "invented.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); code != 0 || err != nil {
		t.Fatalf("exit %d: %s %v", code, errs, err)
	}
	if code, out, errs := runLine(t, "lab check "+path); code != 0 || !strings.Contains(out, "relays 9,") {
		t.Errorf("exit %d: %s%s", code, out, errs)
	}
}

func TestTheFaultMatrixLoads(t *testing.T) {
	if files, _, err := (&labMatrixCommand{Paths: []string{"../../scenarios/faults"}}).load(); err != nil || len(files) < 2 {
		t.Errorf("%d files: %v", len(files), err)
	}
}
