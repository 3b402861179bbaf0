package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/visits/netcheck"
)

type readinessCommand struct {
	accessFlags
	JSON   bool `xor:"action" help:"Print the API's reply instead of a table."`
	Delete bool `xor:"action" help:"Delete all results from every relay."`
}

func (c *readinessCommand) Run(ctx context.Context, stdout io.Writer) error {
	if c.Delete {
		api, _, err := c.connect(token.Admin)
		if err != nil {
			return err
		}
		return api.call(ctx, http.MethodDelete, "/checks", nil)
	}
	api, _, err := c.connect(token.Read)
	if err != nil {
		return err
	}
	var checks admin.Checks
	if err := api.call(ctx, http.MethodGet, "/checks", &checks); err != nil {
		return err
	}
	if c.JSON {
		encoder := json.NewEncoder(stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(checks)
	}
	text := netcheck.Table(checks.Places)
	if len(checks.Unreached) > 0 {
		text += fmt.Sprintf("No answer came from %s, so results may be missing.\n", strings.Join(checks.Unreached, ", "))
	}
	if checks.Incomplete {
		text += "Some results have not come, or there was no room for them.\n"
	}
	_, err = io.WriteString(stdout, text)
	return err
}
