package relaytest

import (
	"trunkline/internal/config"
	"trunkline/internal/config/strictyaml"
)

// Amend changes the cluster file and loads it again, for the relays that start from then on.
func (c *Cluster) Amend(change func(*config.File)) {
	c.t.Helper()
	var file config.File
	_, err := strictyaml.ReadFile(c.path, &file)
	c.must(err)
	change(&file)
	c.must(file.Write(c.path))
	c.Config, err = config.Load(c.path)
	c.must(err)
}
