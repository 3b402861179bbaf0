package mesh

// InMajority reports whether this relay's part is the greater part of its region. At most one part is.
func (v *view) InMajority() bool {
	return v.part.beats(v.roster.whole(v.self.Region)&^v.part, v.roster.regions[v.self.Region])
}

// Listed is the regions of the cluster file.
func (v *view) Listed() (regions RegionSet) {
	for number, name := range v.roster.names {
		if name != "" {
			regions |= onlyRegion(number)
		}
	}
	return regions
}

// Sole reports whether the cluster file has no other relay in this region.
func (v *view) Sole() bool { return len(v.roster.regions[v.self.Region]) == 1 }
