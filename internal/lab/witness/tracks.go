package witness

import (
	"cmp"
	"slices"
)

func compareTracks(a, b Track) int {
	return cmp.Or(cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Sender, b.Sender))
}

// mergeTracks leaves one track for each relay and sender, in that order.
func mergeTracks(tracks []Track) []Track {
	slices.SortFunc(tracks, compareTracks)
	var merged []Track
	for _, track := range tracks {
		if len(merged) == 0 || compareTracks(merged[len(merged)-1], track) != 0 {
			merged = append(merged, Track{Relay: track.Relay, Sender: track.Sender})
		}
		into := &merged[len(merged)-1]
		for layer, played := range track.Played {
			into.Played[layer] = append(into.Played[layer], played...).Union()
		}
	}
	return merged
}

// Track returns what the attendees of a relay played of a sender, or nil for nothing.
func (r *Records) Track(relay, sender int) *Track {
	if i, found := slices.BinarySearchFunc(r.Tracks, Track{Relay: relay, Sender: sender}, compareTracks); found {
		return &r.Tracks[i]
	}
	return nil
}
