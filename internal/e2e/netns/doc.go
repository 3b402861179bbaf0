// Package netns has only tests. They run relays and clients in network namespaces of their own,
// over links with a real MTU, which loopback hides. Without the privilege they are skipped.
package netns
