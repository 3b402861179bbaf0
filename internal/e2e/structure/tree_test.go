package structure

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const maxLines = 500

// parseTree returns the files of each package, without its tests.
func parseTree(t *testing.T) (*token.FileSet, map[string][]*ast.File) {
	t.Helper()
	t.Chdir("../../..")
	files, packages := token.NewFileSet(), map[string][]*ast.File{}
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name != "." && entry.Name()[0] == '.' || entry.Name() == "testdata" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case !strings.HasSuffix(name, ".go"):
			return nil
		}
		file, err := parser.ParseFile(files, name, nil, parser.ParseComments)
		if dir := path.Dir(filepath.ToSlash(name)); !strings.HasSuffix(name, "_test.go") {
			packages[dir] = append(packages[dir], file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files, packages
}

func TestEveryPackageIsDocumented(t *testing.T) {
	_, packages := parseTree(t)
	for _, dir := range slices.Sorted(maps.Keys(packages)) {
		if !slices.ContainsFunc(packages[dir], func(file *ast.File) bool { return file.Doc.Text() != "" }) {
			t.Errorf("%s has no package comment", dir)
		}
	}
}

func TestFilesAreShort(t *testing.T) {
	files, _ := parseTree(t)
	for file := range files.Iterate {
		if file.LineCount() > maxLines {
			t.Errorf("%s has %d lines: split it by job", file.Name(), file.LineCount())
		}
	}
}

func TestAnIfHeaderOnlyDeclares(t *testing.T) {
	files, packages := parseTree(t)
	for _, file := range slices.Concat(slices.Collect(maps.Values(packages))...) {
		for node := range ast.Preorder(file) {
			statement, isIf := node.(*ast.IfStmt)
			if !isIf || statement.Init == nil {
				continue
			}
			if init, assigns := statement.Init.(*ast.AssignStmt); !assigns || init.Tok != token.DEFINE {
				t.Errorf("%s: put this statement on a line of its own", files.Position(statement.Pos()))
			}
		}
	}
}
