package relay

import (
	"context"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation/decision"
	"trunkline/internal/sys/mono"
)

// handOverTimeout is how long a draining relay waits for another voter to take the lead of decisions: two far round trips and an election.
const handOverTimeout = time.Second

// decisionView is moderation.Config.View. The leader of the log of members founds that of decisions. Until there is one, the first voter does.
func (r *Relay) decisionView() decision.View {
	members := r.members.View()
	view := decision.View{Voters: r.voters(), Era: max(1, members.Generation), Founds: members.Leads, Dead: r.dead()}
	if members.Generation == 0 && len(view.Voters) > 0 {
		view.Founds = view.Voters[0] == cluster.IDOf(r.name)
	}
	if b := r.backbone.Load(); b != nil {
		view.Layout, view.Away = b.Away()
		view.InTouch = r.inTouchWithout(view.Layout, view.Away)
	}
	return view
}

// handLeadOver returns once another voter leads the log of decisions, or this relay never did.
func (r *Relay) handLeadOver() {
	ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	r.moderation.Drain()
	for r.moderation.Deciding().HandsOver && ctx.Err() == nil {
		mono.Sleep(ctx, 10*time.Millisecond)
	}
}
