package session

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

var churnSeeds = flag.Uint64("churn", 90, "how many seeds the tests of leaves, rejoins and faults try")

// churn has relays leave, rejoin and fail at random, while clients come and go.
type churn struct {
	*virtualRig
	dice    *rand.Rand
	clients []*churner
	faults
	backups map[*virtualRelay][][]byte
}

// faults are those of disks and of the network, beside cuts and restarts.
type faults struct {
	badDisks     int  // how many restarts may yet lose one
	rollsBack    bool // to its state after the first step
	emptyRejoins bool
	loss         float64
}

// churner is a client, with what its history allows: a view from the last that was acknowledged or found, to the last that it sent.
type churner struct {
	latest        *Session
	tokens        []string // all that it has had
	least, most   uint64
	ending, ended bool
}

func (c *churn) pick(most int, from []*virtualRelay) (picked []*virtualRelay, ids []cluster.RelayID) {
	for _, i := range c.dice.Perm(len(from))[:min(len(from), 1+c.dice.IntN(most))] {
		picked, ids = append(picked, from[i]), append(ids, from[i].ID)
	}
	return picked, ids
}

func (c *churn) any() *virtualRelay { return c.staying()[c.dice.IntN(len(c.staying()))] }

// isolated cuts up to two relays off, half of the time, and returns what heals that.
func (c *churn) cutOff() func() {
	if c.dice.IntN(2) == 0 {
		return func() {}
	}
	relays, ids := c.pick(2, c.staying())
	c.t.Log("  cut off", ids)
	for _, relay := range relays {
		relay.cut = true
	}
	return func() {
		for _, relay := range relays {
			relay.cut = false
		}
	}
}

// call runs only until the answer, so that a whole history fits in one lease.
func (c *churn) call(start func(done func(error))) (outcome error) {
	answered := false
	for start(func(err error) { outcome, answered = err, true }); !answered; {
		c.run(5 * time.Millisecond)
	}
	return outcome
}

func (c *churn) resumeOn(home *virtualRelay, client *churner) (*Session, error) {
	return c.resumeWith(client.latest.Token(), home, client)
}

func (c *churn) resumeWith(token string, home *virtualRelay, client *churner) (s *Session, outcome error) {
	outcome = c.call(func(done func(error)) {
		var err error
		s, err = home.store.Resume(token, meeting, Events{}, func(got State, err error) {
			if version := got.View.Version; err == nil {
				if client.ended || version < client.least || version > client.most {
					c.t.Errorf("client %d gets view %d, where %d to %d is right; ended: %v", slices.Index(c.clients, client), version, client.least, client.most, client.ended)
				}
				client.least = version
			}
			done(err)
		})
		must(c.t, err)
		s.InUse()
		client.tokens = append(client.tokens, token, s.Token())
	})
	return s, outcome
}

// visit has a client join or resume, change its view or end, and lose its connection.
func (c *churn) visit() {
	client, home := &churner{}, c.any()
	var s *Session
	var err error
	if len(c.clients) > 0 && c.dice.IntN(2) == 0 {
		client = c.clients[c.dice.IntN(len(c.clients))]
		s, err = c.resumeOn(home, client)
	} else {
		s = home.store.Create(meeting, Events{})
		client.tokens = []string{s.Token()}
	}
	defer c.cutOff()()
	switch {
	case err != nil:
	case client.latest != nil && c.dice.IntN(8) == 0:
		err = c.call(s.End)
		client.ending, client.ended = true, err == nil
	default:
		client.most++
		if err = c.call(func(done func(error)) { s.Write(stateWith(client.most, 1), done) }); err == nil {
			client.least = client.most
		}
	}
	if client.latest == nil && err == nil {
		c.clients = append(c.clients, client)
	}
	client.latest = s
	s.Detach()
	c.run(50 * time.Millisecond)
	c.t.Logf("client %d on %d, cell %v, view %d: %v", slices.Index(c.clients, client), home.ID, s.claims.cell.Members(), client.most, err)
}

// depart has relays leave, beside a cut that heals within 3 s. Three stay.
func (c *churn) depart() {
	spare := len(c.staying()) - 3
	if spare == 0 {
		return
	}
	leavers, ids := c.pick(min(3, spare), c.staying())
	c.t.Log("leave", ids)
	heal, healAt, carry := c.cutOff(), c.now.Add(time.Duration(c.dice.IntN(3000))*time.Millisecond), c.carry
	c.carry = func(from, to *virtualRelay, deliver func()) {
		if c.now >= healAt {
			heal()
		}
		carry(from, to, deliver)
	}
	c.leaveWithin(30*time.Second, leavers)
	c.carry = carry
}

func (c *churn) rejoin() {
	gone := slices.DeleteFunc(slices.Clone(c.relays), func(relay *virtualRelay) bool { return !relay.removed })
	relays, ids := c.pick(3, gone)
	empty := c.emptyRejoins && c.dice.IntN(2) == 0
	c.t.Log("rejoin", ids, "empty:", empty)
	c.comeBack(empty, relays...)
}

// restart is of one relay, or a power cut.
func (c *churn) restart() {
	relays := []*virtualRelay{c.any()}
	if victim := relays[0]; c.badDisks > 0 && c.dice.IntN(2) == 0 {
		victim.disk, c.badDisks = c.backups[victim], c.badDisks-1
		c.t.Log("  bad disk on", victim.ID, "empty:", victim.disk == nil)
	}
	if c.dice.IntN(2) == 0 {
		relays = c.staying()
	}
	c.t.Log("restart", len(relays), "from", relays[0].ID)
	c.start(relays...)
	c.run(time.Duration(c.dice.IntN(2000)) * time.Millisecond)
}

func playChurn(t *testing.T, seed uint64, allowed faults) *churn {
	shape := [][]int{{5, 3}, {3, 3}, {7}, {4, 3}, {6, 1}}[seed%5]
	c := &churn{virtualRig: startVirtual(t, shape...), dice: rand.New(rand.NewPCG(seed, 0)), faults: allowed, backups: map[*virtualRelay][][]byte{}}
	t.Log("regions", shape)
	c.carry = func(_, _ *virtualRelay, deliver func()) {
		if c.loss == 0 || c.dice.Float64() >= c.loss {
			deliver()
		}
	}
	for step := range 14 {
		for range 1 + c.dice.IntN(3) {
			c.visit()
		}
		if step == 0 && c.rollsBack {
			for _, relay := range c.relays {
				c.backups[relay] = relay.disk
			}
		}
		[]func(){c.depart, c.depart, c.rejoin, c.restart, c.restart}[c.dice.IntN(5)]()
	}
	c.run(3 * time.Second)
	return c
}

func forEachChurn(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range *churnSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

func TestNoSessionIsLostToLeavesRejoinsCutsPowerCutsAndOneBadDisk(t *testing.T) {
	t.Parallel()
	forEachChurn(t, func(t *testing.T, seed uint64) {
		playChurn(t, seed, []faults{{badDisks: 1}, {badDisks: 1, rollsBack: true}, {emptyRejoins: true}}[seed%3]).wantAllSessions()
	})
}

func TestNoSessionIsLostToEmptyRejoinsBesideOneBadDisk(t *testing.T) {
	t.Parallel()
	forEachChurn(t, func(t *testing.T, seed uint64) {
		for _, rollsBack := range []bool{false, true} {
			t.Run(fmt.Sprint("rollback=", rollsBack), func(t *testing.T) {
				playChurn(t, seed, faults{badDisks: 1, rollsBack: rollsBack, emptyRejoins: true}).wantAllSessions()
			})
		}
	})
}

func (c *churn) wantAllSessions() {
	for i, client := range c.clients {
		home := c.any()
		if _, err := c.resumeOn(home, client); err != nil && (!client.ending || !errors.Is(err, ErrEnded)) {
			c.t.Fatalf("client %d on %d: %v", i, home.ID, err)
		}
	}
}

func TestNoViewGoesBackThoughAnyDiskIsLostBesideLeaves(t *testing.T) {
	t.Parallel()
	forEachChurn(t, func(t *testing.T, seed uint64) {
		c := playChurn(t, seed, []faults{{badDisks: 14, emptyRejoins: true, loss: 0.1}, {badDisks: 1, rollsBack: true, emptyRejoins: seed%2 == 0, loss: 0.1}}[seed%3/2])
		for _, client := range c.clients {
			_, _ = c.resumeOn(c.any(), client) // which checks what it finds
		}
	})
}

func TestNoEarlierTokenFindsAnOlderViewAfterChurn(t *testing.T) {
	t.Parallel()
	forEachChurn(t, tryEveryToken)
}

func TestAMoveFromVoidRecordsRetiresTheirLastCopies(t *testing.T) {
	tryEveryToken(t, 154)
	tryEveryToken(t, 651)
}

func tryEveryToken(t *testing.T, seed uint64) {
	c := playChurn(t, seed, faults{badDisks: 1, rollsBack: seed%2 == 0, emptyRejoins: true})
	for _, client := range c.clients {
		for _, token := range slices.Compact(slices.Clone(client.tokens)) {
			s, _ := c.resumeWith(token, c.any(), client) // which checks what it finds
			s.Detach()
		}
	}
}
