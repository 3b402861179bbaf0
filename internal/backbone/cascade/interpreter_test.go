package cascade

import (
	"testing"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/tagged"
	"trunkline/internal/feed"
)

// A release without languages reads kinds up to kindBreak, and would pass the entry on as a plain microphone's.
func TestAnInterpretersEntriesAreOfAKindThatAnEarlierReleaseSkips(t *testing.T) {
	for _, kind := range []entryKind{sourceEntry, seatEntry} {
		for _, language := range []string{"", "ja"} {
			e := entry{key: entryKey{kind: kind}, meeting: new(meeting), home: new(mesh.Relay), listing: listing{Source: feed.Source{Voice: feed.Voice{Language: language}}}}
			message := e.marshal(0)
			fields, _ := tagged.Parse(message[1:])
			var read entry
			read.readListing(0, "", fields.Bytes(entrySource))
			if skipped := message[0] > kindBreak; skipped != (language != "") || read.Voice.Language != language {
				t.Errorf("with the language %q it is of kind %d, and reads as %q", language, message[0], read.Voice.Language)
			}
		}
	}
}
