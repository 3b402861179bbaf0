package signalling

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"trunkline/internal/auth/token"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The count and size of a client's messages say little of the work that some of them cause.

const (
	// An offer counts as one message, and one more for each offerUnit bytes of its text.
	offerUnit = 4 << 10
	// offerBurst is how many of the longest offers a participant may make at once.
	offerBurst = 4
	// costlyShare is how many times rarer than other messages the costly ones must be.
	costlyShare = 5
)

var (
	refusedOffers = &refusal{protocol.RateLimited, "this token's subject has made too many offers, or too long ones"}
	refusedCostly = &refusal{protocol.RateLimited, "too many requests that show a token, or that everybody is told of"}
)

// offerDebts has, by participant, when their offers so far will be paid for. A new connection so brings no new allowance.
type offerDebts struct {
	paidAt   map[holder]mono.Time
	prunedAt mono.Time
}

func (n *Node) offerCost(bytes int) time.Duration {
	return time.Duration(1+bytes/offerUnit) * time.Second / time.Duration(n.config.Cluster().Limits.MaxMessagesPerSecond)
}

func (n *Node) offerAllowance() time.Duration {
	limits := n.config.Cluster().Limits
	return max(offerBurst*n.offerCost(limits.MaxMessageBytes), time.Duration(limits.MaxConnectionsPerSubject)*n.offerCost(0))
}

// mayOffer comes before an offer is inflated or read.
func (n *Node) mayOffer(claims token.Claims) *refusal {
	if n.offers.paidAt[holder{claims.Meeting, claims.Subject}].Sub(n.now) >= n.offerAllowance() {
		return refusedOffers
	}
	return nil
}

func (n *Node) chargeOffer(claims token.Claims, offer string) {
	debts, who := &n.offers, holder{claims.Meeting, claims.Subject}
	if n.now.Sub(debts.prunedAt) >= n.offerAllowance() {
		debts.prunedAt = n.now
		maps.DeleteFunc(debts.paidAt, func(_ holder, paidAt mono.Time) bool { return paidAt <= n.now })
	}
	debts.paidAt[who] = max(n.now, debts.paidAt[who]).Add(n.offerCost(len(offer)))
}

func newCostlyLimiter(perSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(perSecond)/costlyShare, 2*perSecond)
}

// meterCostly counts a request that has a signature checked, or that every client of the meeting hears of.
func (c *Conn) meterCostly(m *protocol.Message) *refusal {
	heardByAll := m.Type == protocol.Publish || m.Type == protocol.TakeFloor || m.Type == protocol.PinFloor || m.Type == protocol.UnpinFloor
	staging := m.Type == protocol.GoBackstage || m.Type == protocol.GoLive || m.Type == protocol.SetEvent || m.Type == protocol.Find
	recording := m.Type == protocol.StartRecording || m.Type == protocol.StopRecording
	scene := m.Type == protocol.SetScene || m.Type == protocol.ClearScene
	if (heardByAll || staging || scene || recording || m.Token != "") && !c.node.allow(c.costly) {
		return refusedCostly
	}
	return nil
}
