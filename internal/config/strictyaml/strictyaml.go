// Package strictyaml reads a YAML file into a struct, and refuses every mistake with its file,
// line and cause.
//
// Struct fields are named by their `yaml` tag. The option "required" refuses a missing key, and
// "inline" takes a struct's keys into its parent. A field that the file does not mention keeps its
// value, so defaults are set before decoding, or by [Defaulter]. A pointer field stays nil unless
// it is mentioned. Scalars are read as written: `name: 007` is the string "007". Types with an
// UnmarshalText method read themselves. Anchors, aliases and merge keys work.
package strictyaml

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/parser"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Error is a mistake in a file.
type Error struct {
	File  string
	Line  int
	Path  string // of keys, such as "trunks[2].delay"; may be empty
	Cause string
}

func (e *Error) Error() string {
	if e.Path == "" {
		return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Cause)
	}
	return fmt.Sprintf("%s:%d: %s: %s", e.File, e.Line, e.Path, e.Cause)
}

// Defaulter is a struct that sets its own defaults. SetDefaults is called just before a list item,
// a map value or a pointer's target of that type is decoded.
type Defaulter interface{ SetDefaults() }

// Place is a position in a decoded file, for mistakes that are found after decoding.
type Place struct {
	file string
	path string
	line int
	node *node // nil where the file says nothing
}

// At goes down by keys (string) and list indexes (int). Where the file lacks one, the line stays
// that of the nearest part that it has.
func (p Place) At(steps ...any) Place {
	for _, step := range steps {
		switch step := step.(type) {
		case int:
			p = p.item(step)
		default:
			p = p.field(fmt.Sprint(step))
		}
	}
	return p
}

func (p Place) item(index int) Place {
	next := Place{file: p.file, path: fmt.Sprintf("%s[%d]", p.path, index), line: p.line}
	if p.node != nil && index >= 0 && index < len(p.node.items) {
		next.node = p.node.items[index]
		next.line = next.node.line
	}
	return next
}

func (p Place) field(key string) Place {
	next := Place{file: p.file, path: strings.TrimPrefix(p.path+"."+key, "."), line: p.line}
	if p.node != nil {
		if found, ok := p.node.fields[key]; ok {
			next.node, next.line = found.value, found.line
		}
	}
	return next
}

// Present reports whether the file has this place.
func (p Place) Present() bool { return p.node != nil }

// Errorf returns an *Error at this place.
func (p Place) Errorf(format string, args ...any) error {
	return &Error{File: p.file, Line: p.line, Path: p.path, Cause: fmt.Sprintf(format, args...)}
}

// Decode reads this place again, over what target already holds. It lays one part of a file over
// another, such as a trunk over the defaults for trunks. An absent place changes nothing.
func (p Place) Decode(target any) error {
	if p.node == nil {
		return nil
	}
	return p.decode(reflect.ValueOf(target).Elem())
}

// ReadFile decodes a file into the struct that target points to, and returns the file's root.
func ReadFile(path string, target any) (Place, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Place{}, err
	}
	return Decode(path, data, target)
}

// Decode is ReadFile for a file in memory. Its name is only for messages.
func Decode(name string, data []byte, target any) (Place, error) {
	root := Place{file: name, line: 1}
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return root, root.Errorf("%v", err)
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	if before, _, bad := bytes.Cut(text, []byte(string(utf8.RuneError))); bad {
		root.line += bytes.Count(before, []byte("\n"))
		return root, root.Errorf("the file is not UTF-8: save it again with that encoding")
	}
	file, err := parser.ParseBytes(text, 0)
	if err != nil {
		var syntax yaml.Error
		if errors.As(err, &syntax) && syntax.GetToken() != nil {
			root.line = syntax.GetToken().Position.Line
			cause, _, _ := strings.Cut(syntax.GetMessage(), `: "`) // it may quote a secret
			return root, root.Errorf("%s%s", cause, noBreakSpaceHint(text))
		}
		return root, root.Errorf("%v", err)
	}
	root.node, err = buildTree(name, file)
	if err != nil {
		return root, err
	}
	return root, root.Decode(target)
}

// noBreakSpaceHint names a cause of bad syntax that cannot be seen, and comes with text copied from a web page.
func noBreakSpaceHint(text []byte) string {
	before, _, found := bytes.Cut(text, []byte("\u00a0"))
	if !found {
		return ""
	}
	return fmt.Sprintf(" (line %d has a no-break space, which YAML does not take for a space)", 1+bytes.Count(before, []byte("\n")))
}
