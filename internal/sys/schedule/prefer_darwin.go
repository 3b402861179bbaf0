package schedule

// Prefer does nothing here, where a relay cannot tell that it queues for a core.
func Prefer(int) {}
