package main

import (
	"fmt"
	"io"

	"trunkline/internal/ops/version"
)

type versionCommand struct{}

func (versionCommand) Run(stdout io.Writer) error {
	_, err := fmt.Fprintln(stdout, "trunkline", version.String())
	return err
}
