package main

import (
	"fmt"
	"io"

	"trunkline/internal/base/wire"
	"trunkline/internal/sys/version"
)

type versionCommand struct{}

func (versionCommand) Run(stdout io.Writer) error {
	_, err := fmt.Fprintf(stdout, "trunkline %s\nlink version %d\n", version.String(), wire.Version)
	return err
}
