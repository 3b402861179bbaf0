package realtime

// corePins has one that does nothing, since the system pins no thread.
func corePins() []func() { return []func(){func() {}} }
