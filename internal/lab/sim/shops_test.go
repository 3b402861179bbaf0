package sim_test

import "testing"

// A viewer took its neighbours' bursts for a download, and then looked for a policer with a megabyte of padding at once.
func TestAViewersProbesDoNotOverflowARoomyLine(t *testing.T) {
	t.Parallel()
	runFile(t, "testdata/packed-shops.yaml")
}

// Each viewer's replay took the whole of a line that was too lightly loaded to be rationed.
func TestNeighboursReplaysDoNotOverflowARoomyLine(t *testing.T) {
	t.Parallel()
	runFile(t, "testdata/packed-shops-replay.yaml")
}
