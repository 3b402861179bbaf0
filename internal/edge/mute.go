package edge

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// mute tells what an encoder made before it was withheld, which its viewers may have, from what it made after. In doubt it is after.
type mute struct {
	at mono.Time

	// Numbers prove it up to the end of the newest frame. Those that an earlier mute has left in doubt must be dated after its end.
	unmuted          uint32
	doubted, highest media.Seq
	frame            uint32
	midFrame         bool

	// A frame that was lost whole has only its date, which must lie between these. Timestamps that stand still at rest
	// date a muted frame too early. So the span begins at the last report that counted nothing new, and ends at the
	// earliest date that any later sign of the sender's clock gives to the mute.
	after, until uint32
	latest       uint32 // the latest such date
	reported     bool   // one sign was a report
	outlasted    bool   // one came after the unmute, and so after any muted frame

	// A packet beyond those that the last report counted must be dated after that report too.
	counted   media.Seq
	countedAt uint32
}

// frameClock is a sender's clock by the frame that came soonest after its date.
type frameClock struct {
	at          mono.Time // of the last frame
	timestamp   uint32    // what it read then
	spannedRest bool      // two frames have come a rest apart
	uneven      bool      // a frame's date has been a rest off
}

func (c *frameClock) read(now mono.Time) uint32 { return c.timestamp + videoTicks(now.Sub(c.at)) }

// note takes a new frame. One that was asked for may be late.
func (c *frameClock) note(now mono.Time, timestamp uint32, askedFor bool) {
	if c.at != 0 {
		present := c.read(now)
		c.uneven = c.uneven || spansRest(present, timestamp) || !askedFor && spansRest(timestamp, present)
		c.spannedRest = c.spannedRest || !askedFor && now.Sub(c.at) >= restsAfter
		timestamp = laterStamp(timestamp, present)
	}
	c.at, c.timestamp = now, timestamp
}

func laterStamp(a, b uint32) uint32 { return a + uint32(max(int32(b-a), 0)) }

func (s *seal) lastMute() *mute { return &s.mutes[len(s.mutes)-1] }

// addMute returns the mutes to judge by, with one that begins now.
func (u *uplink) addMute(now mono.Time) []mute {
	m := mute{at: now, highest: u.losses.highest, frame: u.newestStamp, midFrame: u.midFrame, after: u.newestStamp}
	m.until = u.frameClock.read(now)
	m.counted, m.countedAt = u.highestAt+media.Seq(u.unseen+u.dismissed), u.newestStamp
	if u.reportAt != 0 {
		m.countedAt = u.reportStamp
		m.until = laterStamp(m.until, u.reportStamp+videoTicks(now.Sub(u.reportAt)))
	}
	if u.level {
		m.after = laterStamp(m.after, u.levelStamp)
	}
	m.latest = m.until
	s := &u.seal
	if !s.open && !u.losses.awaitsBefore(s.upTo+1) {
		return []mute{m}
	}
	m.doubted, m.unmuted, m.after = s.upTo, s.timestamp, laterStamp(m.after, s.timestamp)
	m.latest = laterStamp(m.latest, s.timestamp+videoTicks(now.Sub(s.at)))
	return append(s.mutes, m)
}

// noteClock takes a timestamp that has just come from the sender.
func (m *mute) noteClock(now mono.Time, timestamp uint32) {
	then := timestamp - videoTicks(now.Sub(m.at))
	m.latest = laterStamp(m.latest, then)
	if int32(then-m.until) < 0 {
		m.until = then
	}
}

// mayFollow reports whether the mute follows a date, by the signs so far.
func (m *mute) mayFollow(timestamp uint32) bool {
	return m.midFrame && timestamp == m.frame || m.spans(timestamp)
}

func (m *mute) spans(timestamp uint32) bool {
	return int32(timestamp-m.after) > 0 && int32(m.until-timestamp) > 0
}

// madeBeforeMute reports whether a packet surely was.
func (u *uplink) madeBeforeMute(seq media.Seq, timestamp uint32, marker bool) bool {
	for i := range u.seal.mutes {
		m := &u.seal.mutes[i]
		if m.midFrame && seq == m.highest+1 && timestamp == m.frame {
			m.highest, m.midFrame = seq, !marker
		}
		if seq <= m.highest && (seq > m.doubted || !u.misdates && int32(timestamp-m.unmuted) >= 0) {
			return true
		}
		if m.spans(timestamp) && (seq <= m.counted || int32(timestamp-m.countedAt) > 0) && u.keepsTime(m) {
			return true
		}
	}
	return false
}

// keepsTime reports whether the sender's timestamps have run at rest, and all signs of its clock agree.
func (u *uplink) keepsTime(m *mute) bool {
	ran := !u.misdates && u.frameClock.spannedRest && !u.frameClock.uneven
	return ran && m.reported && m.outlasted && !spansRest(m.until, m.latest)
}

func spansRest(from, to uint32) bool { return int32(to-from) >= int32(videoTicks(quietAfter)) }
