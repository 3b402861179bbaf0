package strictyaml

// Entry is one key of a Map.
type Entry[V any] struct {
	Key   string
	Value V
}

// Map is a mapping with keys of the user's choice, in the file's order.
type Map[V any] []Entry[V]

// ordered is how the decoder knows a Map of any type.
type ordered interface{ isOrdered() }

func (Map[V]) isOrdered() {}
