// Package recording is a recording's stored format, and the rules by which its copies are made into one.
//
// A recording has one clock, which starts at zero. It is cut into windows of PieceSpan, and a piece holds the samples of one
// window as their senders made them. A window in which no source was live is left out of what is played.
//
// A sample is known by its Stream and Seq, whichever relay took it down. So:
//   - a copy only grows, by its own recorder's samples and by those that it lacks of another copy's (merge.go);
//   - a copy has no sample twice, and a stream's samples are in the order of their Seq;
//   - copies that have taken from each other hold the same samples. Their times can differ a little.
//
// Each copy, and the bucket, keeps an Account of the windows that it covers. That alone says whether it is whole.
//
// Copies can disagree on the stage, at a change of speaker or beyond a cut. Both pictures are kept, and the Index
// chooses one for each instant, which can always be decoded (cut.go).
//
// # The stored format
//
// A copy is the folder recordings/ID. Its recording.json has format (1), meeting, started, state, end.at_ns, which is the largest
// number until a host's stop, and as ranges of windows its pieces and what it covers. Its first line has the XXH3 of the rest.
// spare.json is read if that file is damaged. The file sought lists what other copies were seen to have, and this one lacks.
// NNNNNN.piece holds window N, laid out as piece.go says. A stream's track, codec and layer, and a sample's flags and level,
// take a byte each. [Track] and [Vantage] have their numbers, and the codecs from 0 are VP8, H.264 and Opus.
// A sample's data is a VP8 frame, an H.264 access unit in Annex B, or an Opus packet. It is empty once it is erased, and so is a caption's text (erasure.go).
// A VP8 keyframe with no colour space is in limited BT.601.
// A picture whose text is "blank" is black, and its language is the name of a speaker who has no camera, if any (blank.go).
// An Interpretation is a voice whose stream has a language.
// A Face is a camera's picture beside the stage. A note of the Scene track with no source is a [Direction] in JSON, and any other has a source's participant (scenes.go).
// A note of the Ruling track with topic 253 repeats one from the window that is its source. Its text is that stream as a table has it, and a byte for Key (repeats.go).
// tail-0 to tail-3 have a recorder's last windows, as series of pieces that each follow their window and their length.
// Pieces from the admin API have one picture for each instant of the stage and of each face, and only the tracks that are played. They decode from their key_piece and face_piece on.
//
// A bucket has PREFIX/MEETING/ID/NNNNNN-HASH.piece, by the table's hash. bucket/folders.go says how MEETING is written. Its recording.json names a manifest, which lists
// the pieces that count (summary.go). start.json has the same form, with no manifest, and comes with the first piece.
// edits.json has the cuts and the hiding. PREFIX/MEETING/ID.tombstone outlasts the folder, with those and whether it was deleted.
package recording
