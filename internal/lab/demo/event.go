package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

// eventMeeting has a backstage.
const eventMeeting = "town-hall"

// setUp gives that meeting its event, unless it has had one. site is the demo's own host and port.
func (b *boxOffice) setUp(ctx context.Context, site string) error {
	return b.setOnce(ctx, "event", protocol.Event{
		Title: "Quarterly town hall", Starts: time.Now().Add(10 * time.Minute).Truncate(5 * time.Minute), Logo: "http://" + site + "/page/icon.svg",
		Message: "Join as its host in other tabs, choose a scene, and press Go live.",
	})
}

// ScreenPath leads to a lobby's screen that shows that meeting.
const ScreenPath = "/lobby"

// screenSecret guards nothing, since anybody who reaches the demo may come in.
const screenSecret = "demo"

func (b *boxOffice) openScreen(w http.ResponseWriter, r *http.Request) {
	list := access.List{Screens: map[string]string{"Lobby": access.ScreenDigest(screenSecret)}}
	if err := errors.Join(b.setUp(r.Context(), r.Host), b.setOnce(r.Context(), "access", list)); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	http.Redirect(w, r, access.ScreenLink("", eventMeeting, screenSecret), http.StatusFound)
}

// setOnce writes a part of that meeting's set-up, unless it has had one.
func (b *boxOffice) setOnce(ctx context.Context, part string, value any) error {
	document, _ := json.Marshal(value) // of plain data
	bearer, err := token.IssueAdmin(b.cluster.Key, token.Admin, time.Now().Add(time.Minute))
	for _, relay := range b.cluster.URLs() {
		request, bad := http.NewRequestWithContext(ctx, http.MethodPut, relay+admin.Prefix+"/meetings/"+eventMeeting+"/"+part, bytes.NewReader(document))
		if err != nil || bad != nil {
			return errors.Join(err, bad)
		}
		request.Header = http.Header{"Authorization": {"Bearer " + bearer}, "If-Match": {`"0"`}}
		if response, err := (&http.Client{Timeout: downFor}).Do(request); err == nil && response.Body.Close() == nil && response.StatusCode < http.StatusInternalServerError {
			return nil
		}
	}
	return errors.New("no relay could set the event up")
}
