package coreticks

// Read gives zeros, since the system does not say.
func Read() (busy, stolen int64) { return 0, 0 }
