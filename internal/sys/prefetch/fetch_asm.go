//go:build amd64 || arm64

package prefetch

// fetch is in assembly because Go has no way to say it. No run may be empty.
//
//go:noescape
func fetch(runs []uint64)
