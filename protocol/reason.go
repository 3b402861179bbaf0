package protocol

// Reason says why a request was refused, a connection is ending, or a picture is not as asked.
type Reason string

// Reasons for Refused, Closed, Move and Hello.
const (
	BadRequest  Reason = "bad_request"
	BadToken    Reason = "bad_token"
	Forbidden   Reason = "forbidden"    // the token's role does not allow it
	Full        Reason = "full"         // try another relay
	Overloaded  Reason = "overloaded"   // try another relay
	Draining    Reason = "draining"     // try another relay
	Stranded    Reason = "stranded"     // the relay is cut off from most of the cluster: try another
	RateLimited Reason = "rate_limited" // too many messages, or too much media
	NoQuorum    Reason = "no_quorum"    // not saved; media that is flowing goes on
	Superseded  Reason = "superseded"   // the session has resumed elsewhere, or has a newer view
	Ended       Reason = "ended"        // the session has left or expired
	TimedOut    Reason = "timed_out"    // the client was too slow to connect, or to read
)

// Reasons for Status, besides Overloaded.
const (
	TrunkCongested    Reason = "trunk_congested"
	LastMileCongested Reason = "last_mile_congested"
	LayerNotSent      Reason = "layer_not_sent" // the sender does not send the layer asked for
	SourceUnknown     Reason = "source_unknown" // it has ended, or never was
	SourceUnreachable Reason = "source_unreachable"
	SourceStalled     Reason = "source_stalled"     // no media is arriving
	SourceStill       Reason = "source_still"       // a screen sends nothing new, and its last picture stands
	SourceUnconfirmed Reason = "source_unconfirmed" // a screen rests, and its last picture may have been lost
	NoSlot            Reason = "no_slot"
	CodecUnsupported  Reason = "codec_unsupported"
)
