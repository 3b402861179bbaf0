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

const (
	module   = "trunkline/"
	maxLines = 500
)

// sansIO packages are given events, the time and randomness. So is all that they import from here.
var sansIO = []string{
	"internal/cascade", "internal/codec", "internal/congestion", "internal/edge", "internal/lab/netem",
	"internal/link", "internal/mesh", "internal/parity", "internal/session/quorum", "internal/wire",
	"internal/moderation/hands", "internal/moderation/ledger",
}

// clockPackage defines the Time that they are given, and the Now that only drivers call.
const clockPackage = "internal/mono"

var (
	forbiddenImports = []string{"net", "net/http", "os", "os/exec", "syscall", "golang.org/x/sys/unix", "crypto/rand"}
	forbiddenNames   = strings.Fields(`mono.Now time.Now time.Since time.Until time.Sleep time.After time.AfterFunc
		time.Tick time.NewTimer time.NewTicker rand.Int rand.IntN rand.N rand.Uint32 rand.Uint64 rand.Float64 rand.Shuffle rand.Perm`)
)

// parseTree returns the files of each package, without its tests.
func parseTree(t *testing.T) (*token.FileSet, map[string][]*ast.File) {
	t.Helper()
	t.Chdir("../..")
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

// impurities lists what would keep a file from being simulated.
func impurities(file *ast.File) (found []string) {
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ImportSpec:
			if name := strings.Trim(node.Path.Value, `"`); slices.Contains(forbiddenImports, name) {
				found = append(found, "imports "+name)
			}
		case *ast.GoStmt:
			found = append(found, "starts a goroutine")
		case *ast.SelectorExpr:
			if left, ok := node.X.(*ast.Ident); ok && slices.Contains(forbiddenNames, left.Name+"."+node.Sel.Name) {
				found = append(found, "uses "+left.Name+"."+node.Sel.Name)
			}
		}
		return true
	})
	return found
}

func TestProtocolLogicDoesNoIO(t *testing.T) {
	files, packages := parseTree(t)
	queue := slices.Clone(sansIO)
	for i := 0; i < len(queue); i++ {
		if packages[queue[i]] == nil {
			t.Errorf("there is no package %s", queue[i])
		}
		for _, file := range packages[queue[i]] {
			for _, impurity := range impurities(file) {
				t.Errorf("%s %s: leave that to a driver", files.File(file.Pos()).Name(), impurity)
			}
			for _, spec := range file.Imports {
				dir, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
				if ours && dir != clockPackage && !slices.Contains(queue, dir) {
					queue = append(queue, dir)
				}
			}
		}
	}
}

func TestImpuritiesAreFound(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "", `package p; import "os"; func f() { go g(time.Now) }`, 0)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := impurities(file), []string{"imports os", "starts a goroutine", "uses time.Now"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
