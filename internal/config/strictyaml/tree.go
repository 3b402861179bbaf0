package strictyaml

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/goccy/go-yaml/ast"
)

// maxNodes bounds a file with its aliases written out, which can be exponential in its length.
const maxNodes = 1 << 20

type kind string

const (
	null    kind = "nothing"
	scalar  kind = "a single value"
	list    kind = "a list"
	mapping kind = "keys with values"
)

// node is a YAML value with its aliases, merges and tags resolved.
type node struct {
	kind   kind
	line   int
	size   int              // nodes at and below this one
	text   string           // of a scalar
	items  []*node          // of a list
	keys   []string         // of a mapping, in order
	fields map[string]field // of a mapping
}

type field struct {
	line  int // of the key
	value *node
}

type treeBuilder struct {
	file    string
	anchors map[string]*node
}

func buildTree(name string, file *ast.File) (*node, error) {
	builder := treeBuilder{file: name, anchors: map[string]*node{}}
	var body ast.Node
	for _, document := range file.Docs {
		if document.Body == nil || document.Body.Type() == ast.DirectiveType {
			continue
		}
		if body != nil {
			return nil, builder.errorf(document.Body, "the file has a second YAML document")
		}
		body = document.Body
	}
	if body == nil {
		return nil, &Error{File: name, Line: 1, Cause: "the file is empty"}
	}
	return builder.build(body)
}

func lineOf(source ast.Node) int {
	if source == nil || source.GetToken() == nil {
		return 1
	}
	return source.GetToken().Position.Line
}

func (b *treeBuilder) errorf(at ast.Node, format string, args ...any) error {
	return &Error{File: b.file, Line: lineOf(at), Cause: fmt.Sprintf(format, args...)}
}

func (b *treeBuilder) build(source ast.Node) (*node, error) {
	built := &node{kind: scalar, line: lineOf(source), size: 1}
	var err error
	switch source := source.(type) {
	case nil, *ast.NullNode:
		built.kind = null
	case *ast.TagNode:
		return b.build(source.Value)
	case *ast.AnchorNode:
		built, err = b.build(source.Value)
		b.anchors[source.Name.GetToken().Value] = built
	case *ast.AliasNode:
		name := source.Value.GetToken().Value
		built = b.anchors[name]
		if built == nil {
			name = shown(name, &node{kind: null})
			err = b.errorf(source, "*%s has no anchor &%s above it", name, name)
		}
	case *ast.LiteralNode:
		built.text = source.Value.Value
	case *ast.StringNode:
		built.text = source.Value
	case ast.ScalarNode:
		built.text = source.GetToken().Value
	case *ast.SequenceNode:
		err = b.fillList(built, source.Values)
	case *ast.MappingNode:
		err = b.fillMapping(built, source.Values)
	default:
		err = b.errorf(source, "unexpected %s", source.Type().YAMLName())
	}
	if err == nil && built.size > maxNodes {
		err = b.errorf(source, "the file has more than %d values", maxNodes)
	}
	return built, err
}

func (b *treeBuilder) fillList(into *node, sources []ast.Node) error {
	into.kind = list
	for _, source := range sources {
		item, err := b.build(source)
		if err != nil {
			return err
		}
		into.items = append(into.items, item)
		into.size += item.size
	}
	return nil
}

func (b *treeBuilder) fillMapping(into *node, pairs []*ast.MappingValueNode) error {
	into.kind, into.fields = mapping, map[string]field{}
	var merged []*node
	for _, pair := range pairs {
		value, err := b.build(pair.Value)
		if err != nil {
			return err
		}
		into.size += value.size
		if pair.Key.IsMergeKey() {
			if value.kind == list {
				merged = append(merged, value.items...)
			} else {
				merged = append(merged, value)
			}
			continue
		}
		key, err := b.build(pair.Key)
		if err != nil {
			return err
		}
		if key.kind != scalar {
			return b.errorf(pair.Key, "a key must be a name, not %s", key.kind)
		}
		if !into.add(key.text, field{line: lineOf(pair.Key), value: value}) {
			return b.errorf(pair.Key, "the key %q is already on line %d", shown(key.text, value), into.fields[key.text].line)
		}
	}
	for _, other := range merged {
		if other.kind != mapping {
			return &Error{File: b.file, Line: into.line, Cause: fmt.Sprintf("<< takes %s, not %s", mapping, other.kind)}
		}
		for _, key := range other.keys {
			into.add(key, other.fields[key])
		}
	}
	return nil
}

// keyLike is the start of a key that is only misspelt.
var keyLike = regexp.MustCompile(`^[a-z_]{1,24}\b`)

// shown is a key or an alias for a message. One with no value may be a secret that has lost its colon, or a piece of one.
func shown(key string, value *node) string {
	if word := keyLike.FindString(key); word != key && (value.kind == null || strings.ContainsAny(key, " :=")) {
		return word + "…"
	}
	return key
}

// add reports whether the key is new. The first value of a key stays.
func (n *node) add(key string, value field) bool {
	if _, ok := n.fields[key]; ok {
		return false
	}
	n.keys = append(n.keys, key)
	n.fields[key] = value
	return true
}
