package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOfficeIsAddedToARegionWhoseRelaysHaveAllJoined(t *testing.T) {
	dir := t.TempDir()
	add := officeAddCommand{Config: filepath.Join(dir, "cluster.yaml"), Name: "berlin", Region: "east", Out: filepath.Join(dir, "credential")}
	if err := os.WriteFile(add.Config, []byte("key: "+strings.Repeat("0123456789abcdef", 4)+"\nregions: [{name: east, relays: []}]\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := add.write(); err == nil || !strings.Contains(err.Error(), "give --url") {
		t.Errorf("with no address: %v", err)
	}
	add.URL = []string{"https://meet.example.com"}
	if _, err := add.write(); err != nil {
		t.Error(err)
	}
}
