package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A survey is a short train and then, unless that proved releaseRate or came spaced out, one three times as long.
// A bottleneck gives both the same rate. Jitter or a pause gives the longer one a higher rate.
const (
	surveyPackets   = 24
	surveyAgreement = 1.3
	// surveyRetries is how often a train is sent again when its report was lost.
	surveyRetries = 2
	// holdRate paces a link for the round trip that a train takes, so that the replays
	// which open a link do not flood a thin one.
	holdRate = 1000 * units.Kbps
	// waryPairs is how many pairs of media packets show a wary Estimator a bottleneck.
	waryPairs = 14
)

type survey struct {
	wary       bool
	inUse      bool       // since Survey it has been given a demand, so no longer stands by for another link
	holding    bool       // it is not over yet
	next       int        // packets in the next train; zero when none is due
	first      units.Rate // that the short train proved
	retries    int
	unsearched bool       // its long train is still to come
	proved     units.Rate // by that, or by a later one
	loaded     bool       // it has carried wideRate
	load       units.Rate // as of loadAt
	loadAt     mono.Time
	swamped    bool // a whole train was reported lost
}

// Survey makes e look for a thin link before traffic overflows it: now with two trains of padding, and from
// then on in the spacing of ordinary frames. It suits a link that many people depend on. Only the first call counts.
func (e *Estimator) Survey() {
	if !e.survey.wary {
		// Until now it may have carried only heartbeats, and taken another link's queue for its own.
		e.survey, e.capacity, e.drain = survey{wary: true, holding: true, unsearched: true, next: surveyPackets}, 0, 0
		e.check, e.bucket = check{}, bucket{}
		e.sounding.restart(microsOf(time.Duration(e.updated)))
	}
}

// surveyDue waits for a first report, which gives the empty link's delay.
func (e *Estimator) surveyDue() bool { return e.survey.next > 0 && e.updated != 0 }

func (e *Estimator) startSurveyTrain(now mono.Time) {
	e.prober = prober{startAt: now, bytes: maxProbeBytes, packets: e.survey.next, surveys: true}
	e.survey.next = 0
}

// spacedRate is the rate of a bottleneck that has spaced a survey's train out, or zero.
func (e *Estimator) spacedRate(train trainResult) units.Rate {
	w, stepped := e.trainWindow(), train.spaced && !train.unheard
	even := w.evenlySpaced(2*fewPairs) && w.trainRate() < releaseRate && (!train.dropped || w.trainRate() < train.proved.Times(goodNews))
	switch rate := w.trainRate().Times(shallowMargin); {
	case even && stepped: // reordering can make the gaps look shorter
		return min(rate, train.proved.Times(1/shallowMargin))
	case even:
		return rate
	case stepped && train.proved < releaseRate && train.slope < train.proved.Times(goodNews):
		return train.proved
	}
	return 0
}

func (e *Estimator) readSurveyTrain(now mono.Time, train trainResult) {
	steady := train.even && train.slope < train.proved.Times(goodNews)
	switch first, proved, spacing := e.survey.first, train.proved, e.spacedRate(train); {
	case spacing != 0:
		e.lower(now, spacing)
	case proved >= releaseRate:
	case train.dropped && proved > 0 && (train.waited >= shallowQueue || steady || e.survey.retries > 0): // or it may be a run of random loss
		e.lower(now, proved)
		if e.prober.soonAt = now; train.waited < shallowQueue {
			e.takeForBucket(e.history.newest)
		}
	case train.length == 0 && !train.unheard && e.survey.swamped: // twice: another link keeps the queue full
		e.lower(now, holdRate)
		e.prober.soonAt = now
	case proved <= 0 || train.cutOff:
		e.survey.swamped = e.survey.swamped || train.length == 0 && !train.unheard
		if e.survey.retries++; e.survey.retries <= surveyRetries {
			e.survey.next = e.prober.packets
		}
	case first == 0:
		e.survey.first, e.survey.next = proved, 3*surveyPackets
	case train.spaced || max(first, proved) < min(first, proved).Times(surveyAgreement):
		e.lower(now, max(first, proved))
	}
	e.survey.holding, e.survey.proved = e.survey.next > 0, max(e.survey.proved, train.proved)

}

// searchOnce sends a link that has shown no limit one long train. It finds a policer, and proves a rate.
func (e *Estimator) searchOnce(now mono.Time) {
	if s := &e.survey; s.unsearched && !e.Checking() {
		if s.unsearched = false; e.capacity == 0 {
			e.searchBucket(now, wideRate, units.Unlimited)
		}
	}
}
