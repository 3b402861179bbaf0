package structure

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	openBugMark = regexp.MustCompile(`known\.Bug\(t, "(bug-[^"]+)"`)
	bugLink     = regexp.MustCompile(`\(journal/(bug-[^)]+)\.md\)`)
)

func TestTheKnownIssuesAreTheBugsThatTestsShow(t *testing.T) {
	tree := os.DirFS("../../..")
	var marked, listed []string
	for _, table := range pages(t, tree, "internal/lab/sim/testdata/open/*.txt") {
		marked = append(marked, strings.TrimSuffix(path.Base(table), ".txt"))
	}
	for _, file := range pages(t, tree, "*/*_test.go", "*/*/*_test.go", "*/*/*/*_test.go", "*/*/*/*/*_test.go") {
		text, err := fs.ReadFile(tree, file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range openBugMark.FindAllSubmatch(text, -1) {
			marked = append(marked, string(match[1]))
		}
	}
	_, issues, _ := strings.Cut(prose(t, tree, "README.md"), "\n## Known issues\n")
	for _, match := range bugLink.FindAllStringSubmatch(issues, -1) {
		if listed = append(listed, match[1]); !slices.Contains(marked, match[1]) {
			t.Errorf("no test is marked for %s, which is a known issue", match[1])
		}
	}
	for _, page := range marked {
		if !slices.Contains(listed, page) {
			t.Errorf("a test is marked for %s, which is not a known issue", page)
		}
	}
}
