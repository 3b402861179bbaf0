package main

import (
	_ "embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"trunkline/internal/config"
)

//go:embed cluster.yaml
var starterFile string

type initCommand struct {
	Dir string `arg:"" optional:"" default:"." help:"Where to write them (default: here)."`
}

func (c *initCommand) Run(stdout io.Writer) error {
	file, key := filepath.Join(c.Dir, "cluster.yaml"), filepath.Join(c.Dir, "cluster.key")
	for _, path := range []string{file, key} {
		if _, err := os.Lstat(path); err == nil {
			return exitError{exitBadInput, fmt.Errorf("%s is already there, and was left as it is", path)}
		}
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	if err := errors.Join(create(key, config.NewKey()+"\n", 0o600), create(file, starterFile, 0o644)); err != nil {
		return err
	}
	_, err := fmt.Fprintf(stdout, `Wrote %[1]s and %[2]s. Keep the key secret.
The file describes three relays on this machine. Try them:

  for name in east-1 east-2 west-1; do trunkline relay --config %[1]q --name $name & done
  trunkline status --config %[1]q --wait 1m
  echo "http://127.0.0.1:7012/#token=$(trunkline token --config %[1]q --meeting test --subject ada --role host)"
  trunkline token --config %[1]q --admin   # for http://127.0.0.1:7012/console/
`, file, key)
	return err
}

// create never replaces a file.
func create(path, text string, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}
