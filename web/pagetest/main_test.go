package pagetest

import (
	"testing"

	"trunkline/internal/lab/browser/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// These add to the rig what a person does on the pages.
type (
	tab     struct{ *rig.Tab }
	cluster struct{ *rig.Cluster }
	opener  func(url string) *tab
)

func pagesIn(open rig.Opener) opener { return func(url string) *tab { return &tab{open(url)} } }

func startBrowser(t *testing.T) opener  { return pagesIn(rig.StartBrowser(t)) }
func startChromium(t *testing.T) opener { return pagesIn(rig.StartChromium(t)) }

func startCluster(t *testing.T) *cluster               { return &cluster{rig.StartCluster(t)} }
func startLoneRelay(t *testing.T) *cluster             { return &cluster{rig.StartLoneRelay(t)} }
func startRelays(t *testing.T, layout string) *cluster { return &cluster{rig.StartRelays(t, layout)} }
