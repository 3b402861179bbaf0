package config

import (
	"strings"
	"testing"

	"trunkline/internal/config/strictyaml"
)

func TestANameHasUpTo63Letters(t *testing.T) {
	for letters, valid := range map[int]bool{0: false, 1: true, 63: true, 64: false} {
		if err := CheckName(strictyaml.Place{}, strings.Repeat("é", letters)); (err == nil) != valid {
			t.Errorf("%d letters: %v", letters, err)
		}
	}
}
