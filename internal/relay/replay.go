package relay

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"trunkline/internal/admin"
	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replay"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits/visitlog"
	"trunkline/protocol"
)

// replayChannel is for a region's cache of recordings.
const replayChannel channel = 24

// startReplay needs the recordings.
func (r *Relay) startReplay(self config.Relay) {
	_ = os.RemoveAll(filepath.Join(self.DataDir, admin.ExportFolder)) // what a crash has left, or else the next export does
	id := cluster.IDOf(self.Name)
	r.replay.Store(replay.NewRegion(replay.RegionConfig{
		Self: id, Send: r.bulkSender(replayChannel), Library: r.Recordings(), Folder: self.DataDir,
		Members: func() []cluster.Relay {
			layout, all, _ := r.backbone.Load().InReach()
			if layout == nil { // the backbone has closed
				return nil
			}
			own, _ := layout.Find(id)
			return slices.DeleteFunc(slices.Clone(all), func(other cluster.Relay) bool { return other.Region != own.Region })
		},
	}))
}

func (r *Relay) registerReplay(mux *http.ServeMux) {
	replay.Register(mux, replay.Config{Region: r.replay.Load(), Admit: r.admitViewer, Relays: r.oneOfEachRegion})
}

func (r *Relay) admitViewer(ctx context.Context, signed string) (replay.Viewer, error) {
	claims, err := r.signalling.Verify(signed)
	if err == nil {
		err = r.moderation.Await(ctx, claims.Meeting)
	} else if signalling.Reason(err) == protocol.BadToken {
		err = replay.BarredError{Why: err}
	}
	if err != nil {
		return replay.Viewer{}, err
	}
	viewer := replay.Viewer{Meeting: claims.Meeting, Title: claims.Meeting, May: func(info recording.Info) bool {
		return r.moderation.MayWatch(claims, info) && !r.moderation.Deleted(claims.Meeting, info.ID)
	}}
	viewer.Cuts = func(id string) recording.Windows { return r.moderation.Cuts(claims.Meeting, id) }
	viewer.Assure = func(ctx context.Context) error { return r.moderation.Assure(ctx, claims.Meeting) }
	viewer.Watched = func(info recording.Info) {
		if claims.Role != protocol.Host { // who previews it
			r.visitLog.Load().Watched(claims.Meeting, visitlog.Note{Participant: claims.Subject, Name: claims.Name, Address: access.AddressIn(claims.Traits), Recording: info.Started})
		}
	}
	if event := r.moderation.Standing(claims).Event; event != nil {
		viewer.Title, viewer.Language = cmp.Or(event.Title, viewer.Title), event.Language
	}
	if claims.Role == protocol.Host {
		viewer.Host = recordingsHost{r, claims}
	}
	return viewer, nil
}

// recordingsHost is a replay.Host.
type recordingsHost struct {
	relay  *Relay
	claims token.Claims
}

// AudienceOf reads the version first, so that it is no later than what the host sees.
func (h recordingsHost) AudienceOf(info recording.Info) (recording.Audience, uint64) {
	reading, _ := h.relay.moderation.Read(h.claims.Meeting, &protocol.Message{Type: moderation.PublishRecording, Participant: info.ID}) // a listed id is valid
	return h.relay.moderation.AudienceOf(info), reading.Version
}

func (h recordingsHost) Publish(id string, published bool, version *uint64) ([]string, error) {
	request := moderation.Request{Meeting: h.claims.Meeting, Message: &protocol.Message{Type: moderation.HideRecording, Participant: id}, Arrived: mono.Now()}
	if published {
		request.Type = moderation.PublishRecording
	}
	if version != nil {
		request.Seen, request.IfSeen = *version, true
	}
	outcome := h.relay.moderation.Do(request)
	h.relay.log.Info("a host's request", "to", request.Type, "meeting", h.claims.Meeting, "host", h.claims.Subject, "recording", id, "saved", outcome.Err == nil)
	if errors.Is(outcome.Err, moderation.ErrChanged) {
		return nil, replay.ErrOutdated
	} else if outcome.Err != nil {
		return nil, outcome.Err
	}
	return slices.Concat(outcome.Unreached, h.relay.recordings.Load().Mirror(context.Background(), h.claims.Meeting, id)), nil
}

// oneOfEachRegion draws them anew each time, which spreads the viewers of one link over a region.
func (r *Relay) oneOfEachRegion() []string {
	layout, reachable, _ := r.backbone.Load().InReach()
	urls := map[int]string{}
	for _, i := range rand.Perm(len(reachable)) {
		if relay, err := r.cluster.Load().Relay(reachable[i].Name); err == nil && !layout.Regions[reachable[i].Region].Terminal && !layout.BreaksTies(reachable[i].ID) {
			urls[reachable[i].Region] = relay.HTTP.URL
		}
	}
	return slices.Collect(maps.Values(urls))
}
