package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
)

// film exports a recording with the command. Nothing but mixed voices is transcoded, so it finds the tags in the file's bytes.
func (r *run) film(take Take) {
	path := filepath.Join(r.cluster.dir, guestName()+".webm")
	defer os.Remove(path)
	f := Playback{Span: Span{From: r.now()}, ID: take.ID, Earlier: r.cluster.mixed()}
	_, err := r.command("recording", "export", "--meeting", take.Room, "--recording", take.ID, path)
	r.expect("exports", "trunkline recording export", "<nil>", fmt.Sprint(err))
	file, _ := os.ReadFile(path)
	for _, tag := range tagsIn(file) {
		f.Samples = append(f.Samples, Got{Tag: tag})
	}
	r.rec.Films = append(r.rec.Films, f)
}

// tagsIn finds the last packet of each picture and sound, in any container.
func tagsIn(data []byte) (tags []Tag) {
	for i := range data {
		if tag, found := tagAt(data[i:]); found && tag.last() {
			tags = append(tags, tag)
		}
	}
	return tags
}

// tagAt reads the packet that some bytes begin with. A picture's ends where its checksum fits.
func tagAt(data []byte) (Tag, bool) {
	if len(data) >= soundLen && data[0] == opusHeader {
		return readTag(data[:soundLen], true)
	}
	if len(data) < frameHeaderLen || !bytes.Equal(data[3:6], []byte{0x9d, 0x01, 0x2a}) {
		return Tag{}, false
	}
	for n, sum := 0, uint32(0); n+4 <= min(len(data), maxPayload); n++ {
		if n >= frameHeaderLen+tagLen && binary.BigEndian.Uint32(data[n:]) == sum {
			return readTag(append(make([]byte, 4), data[:n+4]...), false)
		}
		sum = crc32.Update(sum, crc32.IEEETable, data[n:n+1])
	}
	return Tag{}, false
}

func pictures(samples []Got) (ids []sampleID) {
	for _, g := range samples {
		if g.Layer != voice {
			ids = append(ids, g.id())
		}
	}
	return ids
}

// judgeFilms wants an export to have just the pictures of one playback, in their order. The final one may be of another copy.
// Each copy has its recorder's own dates, so those two may differ in where a shot ends, and in nothing else.
func (c *checker) judgeFilms(p Playback) {
	for _, f := range c.Films {
		if f.ID != p.ID || f.Earlier {
			continue
		}
		got, want := pictures(f.Samples), pictures(p.Samples)
		c.Checked["exports"] += len(want)
		c.counts["exported sounds that are not mixed"] += len(f.Samples) - len(got)
		played := slices.ContainsFunc(c.Playbacks, func(other Playback) bool {
			return other.ID == f.ID && !other.Earlier && slices.Equal(got, pictures(other.Samples))
		})
		if len(want) == 0 || !played || !slices.Equal(cutLike(f.Samples, want), cutLike(p.Samples, got)) {
			c.violate("exports", f.From, "the export's %d pictures are not the %d of %s", len(got), len(want), p)
		}
	}
}

// cutLike gives some pictures without those by which a shot outlasts another copy's, if that is by at most longestGap.
func cutLike(samples []Got, other []sampleID) (ids []sampleID) {
	has := map[sampleID]bool{}
	for _, id := range other {
		has[id] = true
	}
	all := slices.DeleteFunc(slices.Clone(samples), func(g Got) bool { return g.Layer == voice })
	follows := func(i int) bool {
		return i < len(all) && all[i].Sender == all[i-1].Sender && all[i].Layer == all[i-1].Layer && all[i].Frame == all[i-1].Frame+1
	}
	for i := 0; i < len(all); i++ {
		ids = append(ids, all[i].id())
		end := i + 1
		for has[all[i].id()] && follows(end) && !has[all[end].id()] && all[end].Captured-all[i].Captured <= longestGap {
			end++
		}
		if !follows(end) {
			i = end - 1
		}
	}
	return ids
}
