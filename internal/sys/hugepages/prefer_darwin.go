package hugepages

// Prefer does nothing on this system.
func Prefer(int) {}

// Allow does nothing.
func Allow(bool) {}
