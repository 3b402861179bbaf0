// Package version says which build this is.
package version

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// Number is the newest release of CHANGELOG.md. The packages take theirs from this line.
const Number = "0.12.0"

// release is set by the linker in a release build.
var release string

// String is the release. Any other build is named by the release's number and its commit.
func String() string {
	return cmp.Or(release, fmt.Sprintf("%s+%.8s", Number, commit()))
}

func commit() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return setting.Value
			}
		}
	}
	return "devel"
}
