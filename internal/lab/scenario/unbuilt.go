package scenario

import (
	"trunkline/internal/config/strictyaml"
)

// The keys in this file need features that relays lack. They are checked, and a scenario that has one is not run.

func (b *builder) lacks(at strictyaml.Place, what string) {
	b.Unbuilt = append(b.Unbuilt, at.Errorf("%s", what).Error())
}
