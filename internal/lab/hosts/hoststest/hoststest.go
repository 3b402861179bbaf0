// Package hoststest stands several hosts of a lab in one process, for tests.
package hoststest

import (
	"net/netip"
	"testing"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/ports"
)

// Addresses returns some on loopback that stay free for the whole test.
func Addresses(t *testing.T, count int) (addresses []netip.AddrPort) {
	t.Helper()
	for range count {
		pair, err := ports.Reserve(ports.Loopback)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = pair.Release() })
		addresses = append(addresses, pair.Clients)
	}
	return addresses
}

// Join returns the groups of so many hosts, which end with the test.
func Join(t *testing.T, count int) []*hosts.Group {
	t.Helper()
	addresses, groups := Addresses(t, count), make([]*hosts.Group, count)
	Each(t, count, func(host int) (err error) {
		groups[host], err = hosts.Join(t.Context(), hosts.Members{Addresses: addresses, Self: host}, nil)
		if err == nil {
			t.Cleanup(groups[host].Close)
		}
		return err
	})
	return groups
}

// Each has every host do something at once, and ends the test if one fails.
func Each(t *testing.T, count int, work func(host int) error) {
	t.Helper()
	var all errgroup.Group
	for host := range count {
		all.Go(func() error { return work(host) })
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
}
