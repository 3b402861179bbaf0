package config

import (
	"encoding/hex"
	"net/netip"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config/strictyaml"
)

// Office may run office relays, under the credential whose hash it has.
type Office struct {
	Name   string `yaml:"name,required"`
	Region string `yaml:"region,required"`
	SHA256 string `yaml:"credential_sha256,required"`
	// Networks are cluster.Office's.
	Networks []string `yaml:"networks,omitempty,flow"`
}

func (c *checker) setOffices(at strictyaml.Place, offices []Office) error {
	for i, office := range offices {
		if err := c.addOffice(at.At(i), office); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) addOffice(at strictyaml.Place, stated Office) error {
	if err := CheckName(at.At("name"), stated.Name); err != nil {
		return err
	}
	if _, found := c.regions[stated.Region]; !found {
		return at.At("region").Errorf("there is no region %q", stated.Region)
	}
	office := cluster.Office{Name: stated.Name, Region: stated.Region}
	digest, err := hex.DecodeString(stated.SHA256)
	if err != nil || len(digest) != len(office.Digest) {
		return at.At("credential_sha256").Errorf("must be the 64 hexadecimal digits that `trunkline office add` prints, and not the credential itself")
	}
	copy(office.Digest[:], digest)
	for i, text := range stated.Networks {
		network, err := netip.ParsePrefix(text)
		if address, single := netip.ParseAddr(text); single == nil {
			network, err = address.Prefix(address.BitLen())
		}
		if err != nil {
			return at.At("networks", i).Errorf("must be an address, or a network like 203.0.113.0/24")
		}
		office.Networks = append(office.Networks, network.Masked())
	}
	if i := slices.IndexFunc(c.Offices, func(other cluster.Office) bool {
		return cluster.IDOf(other.Name) == cluster.IDOf(office.Name) || other.Digest == office.Digest
	}); i >= 0 {
		return at.Errorf("office %q has the same name or credential: each needs its own", c.Offices[i].Name)
	}
	c.Offices = append(c.Offices, office)
	return nil
}
