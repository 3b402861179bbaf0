package mesh

// InMajority reports whether this relay's part is the greater part of its region. At most one part is.
func (m *Mesh) InMajority() bool {
	return m.part.beats(m.roster.whole(m.self.Region)&^m.part, m.roster.regions[m.self.Region])
}

// Listed is the regions of the cluster file.
func (m *Mesh) Listed() (regions RegionSet) {
	for number, name := range m.roster.names {
		if name != "" {
			regions |= onlyRegion(number)
		}
	}
	return regions
}

// Sole reports whether the cluster file has no other relay in this region.
func (m *Mesh) Sole() bool { return len(m.roster.regions[m.self.Region]) == 1 }
