package shaper

// SetClosed does nothing: relays on this system take no notice of closed ports.
func (s *Shaper) SetClosed(int, bool) error { return nil }
