package strictyaml

import "github.com/goccy/go-yaml"

// Entry is one key of a Map.
type Entry[V any] struct {
	Key   string
	Value V
}

// Map is a mapping with keys of the user's choice, in the file's order.
type Map[V any] []Entry[V]

// MarshalYAML writes m as a mapping.
func (m Map[V]) MarshalYAML() (any, error) {
	items := make(yaml.MapSlice, len(m))
	for i, entry := range m {
		items[i] = yaml.MapItem{Key: entry.Key, Value: entry.Value}
	}
	return items, nil
}

// ordered is how the decoder knows a Map of any type.
type ordered interface{ isOrdered() }

func (Map[V]) isOrdered() {}
