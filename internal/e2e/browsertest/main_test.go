package browsertest

import (
	"testing"

	"trunkline/internal/lab/browser/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
