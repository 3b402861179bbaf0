package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

// eventMeeting has a backstage.
const eventMeeting = "town-hall"

// setUp gives that meeting its event, unless it has had one. site is the demo's own host and port.
func (b *boxOffice) setUp(ctx context.Context, site string) error {
	event, _ := json.Marshal(protocol.Event{ // of plain data
		Title: "Quarterly town hall", Starts: time.Now().Add(10 * time.Minute).Truncate(5 * time.Minute), Logo: "http://" + site + "/page/icon.svg",
		Message: "Join as its host in other tabs, choose a scene, and press Go live.",
	})
	bearer, err := token.IssueAdmin(b.cluster.Key, token.Admin, time.Now().Add(time.Minute))
	for _, relay := range b.cluster.URLs() {
		request, bad := http.NewRequestWithContext(ctx, http.MethodPut, relay+admin.Prefix+"/meetings/"+eventMeeting+"/event", bytes.NewReader(event))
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
