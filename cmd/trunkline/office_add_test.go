package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"trunkline/internal/config"
)

func TestAnOfficeIsAddedToARegionWhoseRelaysHaveAllJoined(t *testing.T) {
	dir := t.TempDir()
	add := officeAddCommand{Config: filepath.Join(dir, "cluster.yaml"), Name: "berlin", Region: "east", Out: filepath.Join(dir, "credential")}
	if err := os.WriteFile(add.Config, []byte("key: "+strings.Repeat("0123456789abcdef", 4)+"\nregions: [{name: east, relays: []}]\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := add.Run(io.Discard); err == nil || !strings.Contains(err.Error(), "give --url") {
		t.Errorf("with no address: %v", err)
	}
	add.URL = []string{"https://meet.example.com"}
	if err := add.Run(io.Discard); err != nil {
		t.Error(err)
	}
}

func TestWhatOfficeAddPrintsCanBeAppendedToTheClusterFile(t *testing.T) {
	dir := t.TempDir()
	if err := (&initCommand{Dir: dir}).Run(io.Discard); err != nil {
		t.Fatal(err)
	}
	file, err := os.OpenFile(filepath.Join(dir, "cluster.yaml"), os.O_APPEND|os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for before, name := range []string{"berlin", "lisbon"} {
		add := officeAddCommand{Config: file.Name(), Name: name, Region: "east", Out: filepath.Join(dir, name)}
		if err := add.Run(file); err != nil {
			t.Fatal(err)
		}
		if loaded, err := config.Load(file.Name()); err != nil || len(loaded.Offices) != before+1 {
			t.Fatalf("the file lacks %s: %v", name, err)
		}
	}
}
