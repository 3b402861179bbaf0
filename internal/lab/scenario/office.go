package scenario

import (
	"fmt"
	"slices"

	"trunkline/internal/config"
	"trunkline/internal/config/strictyaml"
	"trunkline/internal/lab/netem"
)

const maxOfficeRelays = 16

// Office is a place whose attendees share one line to their region, behind one address.
type Office struct {
	Name   string // unique: copies are FAMILY-1, FAMILY-2 and so on
	Family string // the name in the file
	Region int
	Line   netem.Shape
	Relays int // inside it
}

// RelayNear is the relay on whose host an office runs, with its attendees and its boxes.
func (s *Scenario) RelayNear(office int) int {
	region := s.Offices[office].Region
	return slices.IndexFunc(s.Relays(), func(r Relay) bool { return r.Region == region }) + office%s.Regions[region].Relays
}

type officeKeys struct {
	Name   string    `yaml:"name,required"`
	Copies int       `yaml:"copies"`
	Region string    `yaml:"region,required"`
	Line   shapeKeys `yaml:"line"`
	Relays int       `yaml:"relays"`
}

// SetDefaults implements strictyaml.Defaulter.
func (k *officeKeys) SetDefaults() { k.Copies = 1 }

func (b *builder) addOffice(at strictyaml.Place, keys *officeKeys) {
	b.note(config.CheckName(at.At("name"), keys.Name))
	office := Office{Family: keys.Name, Region: b.region(at.At("region"), keys.Region), Line: b.path(at.At("line"), keys.Line, defaultPath)}
	if !b.require(keys.Copies >= 1 && keys.Copies <= maxCopies, at.At("copies"), "must be from 1 to %d", maxCopies) ||
		!b.require(keys.Relays >= 0 && keys.Relays <= maxOfficeRelays, at.At("relays"), "must be from 0 to %d", maxOfficeRelays) {
		return
	}
	office.Relays = keys.Relays
	free := func(name string) {
		taken := b.officesNamed(name) != nil || slices.ContainsFunc(b.Regions, func(r Region) bool { return r.Name == name })
		b.require(!taken, at.At("name"), "there is already an office or a region %q", name)
	}
	free(keys.Name)
	for i := range keys.Copies {
		office.Name = keys.Name
		if keys.Copies > 1 {
			office.Name = fmt.Sprintf("%s-%d", keys.Name, i+1)
			free(office.Name)
		}
		b.Offices = append(b.Offices, office)
		for box := range keys.Relays {
			b.Boxes = append(b.Boxes, Box{relayName(office.Name+"-box", box+1), len(b.Offices) - 1})
		}
	}
}

// officesNamed finds one office, or all the copies of one.
func (b *builder) officesNamed(name string) (found []int) {
	for index, office := range b.Offices {
		if office.Name == name || office.Family == name {
			found = append(found, index)
		}
	}
	return found
}

// attendees divides a meeting's between regions and offices. An office's number is for each copy.
func (b *builder) attendees(at strictyaml.Place, keys strictyaml.Map[int]) (byRegion, byOffice []int) {
	byOffice = append(byOffice, make([]int, len(b.Offices))...)
	var others strictyaml.Map[int]
	for _, entry := range keys {
		offices := b.officesNamed(entry.Key)
		if offices == nil {
			others = append(others, entry)
		}
		for _, office := range offices {
			byOffice[office] += b.headcount(at.At(entry.Key), entry.Value)
		}
	}
	return b.headcounts(at, others), byOffice
}
