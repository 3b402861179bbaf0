package inspect

// Change says that a relay has gained a meeting's first client or lost its last, or has become or ceased to be a source's home.
type Change struct {
	Meeting string
	// Source is nil for the clients. It says only which source it is, and whose.
	Source *Source
	Here   bool
	// Moved says that the source goes on in a later incarnation.
	Moved bool
}
