package hosts_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/hosts/hoststest"
	"trunkline/internal/lab/scenario"
)

func TestPlacement(t *testing.T) {
	s := &scenario.Scenario{
		Regions:  []scenario.Region{{Name: "a", Relays: 2}, {Name: "b", Relays: 4}, {Name: "c", Relays: 1}},
		Meetings: []scenario.Meeting{{Attendees: []int{500, 2000, 900}}},
	}
	for count, want := range map[int][]int{
		1: {0, 0, 0, 0, 0, 0, 0},
		2: {1, 1, 0, 0, 0, 0, 1},
		4: {1, 1, 2, 2, 2, 2, 3},
		5: {1, 1, 2, 2, 3, 3, 4},
		8: {1, 2, 3, 4, 5, 6, 7},
	} {
		var attendees int
		for self := range count {
			placement, err := hosts.Place(s, self, count)
			if attendees += placement.Attendees(s); err != nil || !slices.Equal(placement.Homes, want) {
				t.Fatalf("%d hosts: %v, %v", count, placement, err)
			}
		}
		if attendees != 3400 {
			t.Errorf("%d hosts have %d attendees", count, attendees)
		}
	}
	if _, err := hosts.Place(s, 0, 9); err == nil || !strings.Contains(err.Error(), "8 at most") {
		t.Errorf("9 hosts: %v", err)
	}
}

func TestEveryHostHearsEveryObservationAndLeavesInPeace(t *testing.T) {
	groups := hoststest.Join(t, 4)
	hoststest.Each(t, len(groups), func(host int) error {
		for round := range 20 {
			all, err := hosts.Share(t.Context(), groups[host], fmt.Sprint("round ", round), round*host)
			if err != nil || !slices.Equal(all, []int{0, round, 2 * round, 3 * round}) {
				return fmt.Errorf("host %d heard %v: %w", host, all, err)
			}
		}
		return groups[host].Leave(t.Context())
	})
}

func TestAHostThatGoesEndsTheRunForAll(t *testing.T) {
	groups := hoststest.Join(t, 3)
	groups[2].Close()
	for host, want := range []string{"host 2", "host 0"} {
		if _, err := hosts.Share(t.Context(), groups[host], "joins", 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("host %d: %v", host, err)
		}
	}
}

func TestAHostWithAnotherPlanIsToldSo(t *testing.T) {
	addresses := hoststest.Addresses(t, 2)
	ctx, cancel := context.WithCancel(t.Context())
	hoststest.Each(t, 2, func(host int) error {
		defer cancel()
		_, err := hosts.Join(ctx, hosts.Members{Addresses: addresses, Self: host}, fmt.Append(nil, "seed ", host))
		if err == nil || host == 1 && !strings.Contains(err.Error(), "another scenario, seed") {
			return fmt.Errorf("host %d: %w", host, err)
		}
		return nil
	})
}

func TestAHostMayStartLongAfterTheOthers(t *testing.T) {
	t.Parallel()
	addresses := hoststest.Addresses(t, 3)
	hoststest.Each(t, len(addresses), func(host int) error {
		if host == 2 {
			time.Sleep(11 * time.Second) // longer than a host may be silent once it has joined
		}
		g, err := hosts.Join(t.Context(), hosts.Members{Addresses: addresses, Self: host}, nil)
		if err == nil {
			t.Cleanup(g.Close)
		}
		return err
	})
}
