// Package netcheck serves the page on which people test their connection before an event, and sums their results up by office.
package netcheck

import (
	"errors"
	"net/netip"
	"slices"
	"time"
)

// Meeting is where a test makes its connection. It has no media, and its tokens name nobody.
const Meeting = "trunkline:check"

// Way is how a person's media would come.
type Way string

// The ways, best first.
const (
	UDP   Way = "udp"
	TCP   Way = "tcp"
	TLS   Way = "tls"
	HTTPS Way = "https"
	None  Way = "none"
)

var ways = []Way{UDP, TCP, TLS, HTTPS, None}

// FullRate carries a speaker at full size beside eight tiles, in bits a second.
const FullRate = 3_400_000

// maxRate is beyond what the download can measure.
const maxRate = 100_000_000_000

// Result is one test. The browser states Way and Rate, and its relay the rest.
type Result struct {
	At          time.Time `json:"at"`
	Participant string    `json:"participant"`
	Name        string    `json:"name,omitempty"`
	// Network is the public address, or with IPv6 its /64.
	Network netip.Prefix `json:"network"`
	Region  string       `json:"region"`
	Way     Way          `json:"way"`
	// Rate is in bits a second, or zero if the download failed.
	Rate int64 `json:"rate_bps"`
}

func (r *Result) check() error {
	if !slices.Contains(ways, r.Way) {
		return errors.New("the way must be udp, tcp, tls, https or none")
	}
	if r.Rate < 0 || r.Rate > maxRate {
		return errors.New("the rate is in bits a second")
	}
	return nil
}

func (r *Result) slow() bool { return r.Rate > 0 && r.Rate < FullRate }
