package main

import (
	"net/http"
	"slices"
	"time"
)

// quick runs a few faults for CI. Before and after them it waits, with no limit of its own, until all works.
func quick(faults func(*run)) func(*run) {
	return func(r *run) {
		r.settle()
		r.beside(func() { faults(r) }, r.shuffledNumbers, r.heldUp, r.organise, r.lobby, r.reread)
		r.settle()
		r.recallAll()
		r.readAll()
	}
}

// settle waits until the cluster's status passes, every relay reads a decision, and every viewer gets new media.
func (r *run) settle() {
	for _, err := r.command("status"); err != nil; _, err = r.command("status") {
		time.Sleep(500 * ms)
	}
	for _, relay := range r.all() {
		for r.read(relay, pin).Status != http.StatusOK {
			time.Sleep(100 * ms)
		}
	}
	since := r.now()
	for slices.ContainsFunc(r.viewers, func(v *viewer) bool {
		v.mu.Lock()
		defer v.mu.Unlock()
		return len(v.Got) == 0 || v.Got[len(v.Got)-1].Captured < since
	}) {
		time.Sleep(100 * ms)
	}
}
