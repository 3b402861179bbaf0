package structure

import (
	"os"
	"regexp"
	"testing"

	"trunkline/internal/sys/version"
)

func TestTheChangelogAndThePackagesNameTheBinarysRelease(t *testing.T) {
	for file, pattern := range map[string]string{
		"CHANGELOG.md":                     `(?m)^## (\S+)`,
		"deploy/helm/trunkline/Chart.yaml": `(?m)^version: (\S+)`,
		"web/package.json":                 `"version": "(.*)"`,
		"web/package-lock.json":            `"version": "(.*)"`,
	} {
		if match := regexp.MustCompile(pattern).FindStringSubmatch(prose(t, os.DirFS("../../.."), file)); match == nil || match[1] != version.Number {
			t.Errorf("%s begins with %q, and the binary is %s", file, match, version.Number)
		}
	}
}
