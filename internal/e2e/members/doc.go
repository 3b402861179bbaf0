// Package members tests clusters whose relays join and leave by themselves.
package members
