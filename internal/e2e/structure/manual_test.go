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
	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	localLink   = regexp.MustCompile(`\]\(([^):]+)\)`)
	notInAnchor = regexp.MustCompile(`[^a-z0-9_ -]`)
)

// prose returns a Markdown page without its code blocks.
func prose(t *testing.T, tree fs.FS, page string) string {
	t.Helper()
	text, err := fs.ReadFile(tree, page)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlock.ReplaceAllString(string(text), "")
}

// anchors returns the names that GitHub gives to the headings of a page.
func anchors(text string) []string {
	var names []string
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return names
}

func pages(t *testing.T, tree fs.FS, patterns ...string) []string {
	t.Helper()
	var all []string
	for _, pattern := range patterns {
		found, err := fs.Glob(tree, pattern)
		if err != nil || len(found) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		all = append(all, found...)
	}
	return all
}

func TestLinksLeadSomewhere(t *testing.T) {
	tree := os.DirFS("../../..")
	for _, page := range pages(t, tree, "*.md", "docs/*.md", "journal/*.md") {
		for _, match := range localLink.FindAllStringSubmatch(prose(t, tree, page), -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(tree, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, match[1])
			} else if anchor != "" && !slices.Contains(anchors(prose(t, tree, target)), anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, match[1])
			}
		}
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	tree := os.DirFS("../../..")
	for index, pattern := range map[string]string{"README.md": "docs/*.md", "journal/README.md": "journal/*.md"} {
		text := prose(t, tree, index)
		for _, page := range pages(t, tree, pattern) {
			if link := strings.TrimPrefix(page, path.Dir(index)+"/"); page != index && !strings.Contains(text, "("+link+")") {
				t.Errorf("%s has no link to %s", index, page)
			}
		}
	}
}
