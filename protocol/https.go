package protocol

// HTTPS takes the place of a Join's offer, if the Hello has HasHTTPS. The client's media then comes on its
// WebSocket, in binary messages, and it can send none. docs/protocol.md has their format.
type HTTPS struct {
	// Slots and Voices are how many pictures and voices it takes at once.
	Slots  int `json:"slots,omitempty"`
	Voices int `json:"voices,omitempty"`
	// Codecs are those of video that it can decode: "VP8" and "H264". Others are ignored.
	Codecs []string `json:"codecs,omitempty"`
}
