package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCheckListsATrunksSettingsAndRefusesARegionWithNone(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "cluster.yaml")
	command(t, []string{"init", dir}, 0)
	check := func(trunks string, code int, text string) {
		t.Helper()
		head, _, _ := strings.Cut(starterFile, "\ntrunks:")
		if err := os.WriteFile(file, []byte(head+"\n"+trunks), 0o600); err != nil {
			t.Fatal(err)
		}
		command(t, []string{"check", "--config", file}, code, text)
	}
	check("trunks: [{between: [east, west], cap: 20Mbps, cost: 1s, dscp: 34}]", 0, "west, cap 20Mbps, cost 1s, DSCP 34")
	check("", exitBadInput, "no trunk leads to the region east")
}
