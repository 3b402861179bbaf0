package backfill

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

const began = mono.Time(time.Hour)

func dateOf(seq media.Seq) mono.Time { return began.Add(time.Duration(seq) * 100 * time.Millisecond) }

// spoken has two voices from 1 to 150, which leave out 120. From 130 on the second is off air.
func spoken() *Cache {
	c := NewCache(began)
	for seq := media.Seq(1); seq <= 150; seq++ {
		for _, voice := range []Voice{{1, 1}, {2, 7}} {
			packet := &media.Packet{Header: media.Header{Source: media.KeyOf("m", voice.Source), Incarnation: voice.Incarnation, Seq: seq}, Payload: []byte{30, byte(seq)}}
			packet.OffAir = voice.Source == 2 && seq >= 130
			if seq != 120 {
				c.Add(dateOf(seq), "m", packet)
				c.Add(dateOf(seq), media.BackstageOf("m"), packet)
			}
			packet.Payload[1] = 0
		}
	}
	return c
}

func listed(t *testing.T, c *Cache, now mono.Time, q Question) Listing {
	t.Helper()
	data, _ := c.Answer(now, q.Encode())
	listing, err := ParseListing(data)
	if err != nil {
		t.Fatal(err)
	}
	return listing
}

func TestAHomeListsWhatWasOnAirAsFarBackAsItKeeps(t *testing.T) {
	run := func(voice Voice, first, last media.Seq) Run {
		return Run{Span{voice, first, last}, dateOf(first), dateOf(last)}
	}
	c, now := spoken(), dateOf(150)
	got := listed(t, c, now, Question{Meeting: "m", Oldest: time.Hour, Newest: time.Second})
	want := []Run{run(Voice{1, 1}, 50, 119), run(Voice{2, 7}, 50, 119), run(Voice{1, 1}, 121, 140), run(Voice{2, 7}, 121, 129)}
	if !slices.Equal(got.Runs, want) || got.From != dateOf(50) || got.To != dateOf(140) {
		t.Errorf("it lists %+v", got)
	}
	if got := listed(t, c, now, Question{Meeting: media.BackstageOf("m"), Oldest: time.Hour}); got.Runs != nil {
		t.Errorf("of the backstage it lists %+v", got)
	}
	if got := listed(t, NewCache(dateOf(145)), now, Question{Meeting: "m", Oldest: time.Hour}); got.From != dateOf(145) {
		t.Errorf("just after a restart it answers for %v", now.Sub(got.From))
	}
}

// A recorder vouches for all but the times of the packets that it lacks.
func TestAListingDatesEachPacketThoughItsSenderPaused(t *testing.T) {
	c, dates := NewCache(began), map[media.Seq]mono.Time{}
	for seq := media.Seq(1); seq <= 20; seq++ {
		dates[seq] = dateOf(seq + seq/11*60)
		c.Add(dates[seq], "m", &media.Packet{Header: media.Header{Source: media.KeyOf("m", 1), Seq: seq}})
	}
	for _, run := range listed(t, c, dates[20], Question{Meeting: "m", Oldest: Keep}).Runs {
		for seq := run.First; seq <= run.Last; seq++ {
			if off := run.TimeOf(seq).Sub(dates[seq]); off != 0 {
				t.Errorf("packet %d is dated %v off", seq, off)
			}
			delete(dates, seq)
		}
	}
	if len(dates) > 0 {
		t.Errorf("it does not list %v", dates)
	}
}

func TestAHomeGivesWhatIsAskedForUntilItExpires(t *testing.T) {
	c := spoken()
	c.Expire(dateOf(150))
	data, _ := c.Answer(dateOf(150), Question{Meeting: "m", Spans: []Span{{Voice{1, 1}, 48, 51}, {Voice{1, 2}, 60, 70}, {Voice{2, 7}, 129, 131}}}.Encode())
	packets, err := ParsePackets(data, time.Second)
	var got []byte
	for _, p := range packets {
		if got = append(got, p.Payload[1]); p.At != dateOf(p.Seq+10) {
			t.Errorf("%+v has another date", p)
		}
	}
	if !slices.Equal(got, []byte{50, 51, 129}) || err != nil || !c.Expire(dateOf(250)) || c.Expire(dateOf(251)) {
		t.Errorf("it gives %v and %v, and keeps %d meetings", got, err, len(c.meetings))
	}
}

func TestAMessageThatIsCutShortIsRefused(t *testing.T) {
	c, now := spoken(), dateOf(150)
	question := Question{Meeting: "m", Spans: []Span{{Voice{1, 1}, 100, 101}}}.Encode()
	packets, _ := c.Answer(now, question)
	for name, m := range map[string]struct {
		data []byte
		read func([]byte) error
	}{
		"question": {question, func(data []byte) (err error) { _, err = c.Answer(now, data); return err }},
		"listing":  {c.list(now, Question{Meeting: "m", Oldest: Keep}).encode(), func(data []byte) (err error) { _, err = ParseListing(data); return err }},
		"packets":  {packets, func(data []byte) (err error) { _, err = ParsePackets(data, 0); return err }},
	} {
		for size := range len(m.data) + 1 {
			if err := m.read(m.data[:size]); (err == nil) != (size == len(m.data)) {
				t.Errorf("%d of the %d bytes of the %s give %v", size, len(m.data), name, err)
			}
		}
	}
}
