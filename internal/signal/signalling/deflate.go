package signalling

import (
	"bytes"
	"compress/flate"
	"io"
	"sync"

	"trunkline/protocol"
)

// A browser's offer and its answer are each longer than TCP sends in a first round trip, and repeat themselves for every slot.

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // only a bad level fails
	return w
}}

// offerOf returns a join's offer, which is bound by the limit on messages however it came. With a refusal it returns what it has read.
func (n *Node) offerOf(join *protocol.Message) (string, *refusal) {
	if join.Deflated == nil {
		return join.Offer, nil
	}
	limit := int64(n.config.Cluster().Limits.MaxMessageBytes)
	offer, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(join.Deflated)), limit+1))
	if err != nil {
		return string(offer), badRequest("the deflated offer cannot be read: %v", err)
	}
	if int64(len(offer)) > limit {
		return string(offer), badRequest("the offer is longer than %d bytes", limit)
	}
	return string(offer), nil
}

// inKind deflates an answer if its join's offer was.
func inKind(join, answer *protocol.Message) *protocol.Message {
	if join.Deflated == nil {
		return answer
	}
	var deflated bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&deflated)
	_, _ = io.WriteString(w, answer.SDP) // a Buffer takes all
	_ = w.Close()
	answer.SDP, answer.Deflated = "", deflated.Bytes()
	return answer
}
