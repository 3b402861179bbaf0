package demo

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/web"
	"trunkline/web/console"
)

const (
	// GuestMeeting is for people. In the crowd's own, the script would take the floor from them every
	// two seconds, and they would spoil its audit.
	GuestMeeting = "Demo meeting"
	crowdMeeting = "all-hands"
	// captionRoom's tickets also suit trunkline caption.
	captionRoom = "caption"

	ticketLife   = 12 * time.Hour
	maxFormBytes = 4 << 10
)

var rooms = []web.Room{
	{Name: GuestMeeting, Title: "Your own, with camera and sound"},
	{Name: crowdMeeting, Title: "The synthetic all-hands, to watch", WatchOnly: true},
	{Name: "host", Meeting: eventMeeting, Title: "A town hall, as its host backstage"},
	{Name: "attend", Meeting: eventMeeting, Title: "The town hall, in its audience", WatchOnly: true},
	{Name: "interpret", Meeting: eventMeeting, Title: "The town hall, as its Japanese interpreter", Language: "ja"},
	{Name: captionRoom, Meeting: eventMeeting, Title: "The town hall, as its captioner", WatchOnly: true},
}

// Open starts serving the meeting page and the console. Call it once.
func (s *Site) Open(cluster *config.Cluster) {
	mux := http.NewServeMux()
	web.Site{Relays: cluster.URLs, Demo: &web.Demo{Rooms: rooms, Status: console.Path}}.Register(mux)
	office := &boxOffice{cluster: cluster}
	mux.Handle("POST /tickets", http.NewCrossOriginProtection().Handler(office))
	mux.HandleFunc("GET "+ScreenPath, office.openScreen)
	mux.HandleFunc("GET /tickets/organiser", operator{s, cluster}.organise)
	operator{s, cluster}.register(mux)
	s.pages = mux
	close(s.opened)
}

// boxOffice gives each guest a token, and the relays of the next region in turn.
type boxOffice struct {
	cluster *config.Cluster
	guests  atomic.Int64
}

type ticket struct {
	Token  string   `json:"token"`
	Relays []string `json:"relays"`
}

func (b *boxOffice) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	room := slices.IndexFunc(rooms, func(room web.Room) bool { return room.Name == r.PostFormValue("room") })
	if room < 0 {
		http.Error(w, "the demo has no such meeting", http.StatusBadRequest)
		return
	}
	number := int(b.guests.Add(1))
	claims := token.Claims{
		Meeting: cmp.Or(rooms[room].Meeting, rooms[room].Name), Subject: fmt.Sprint("guest-", number), Role: token.Host, Expires: time.Now().Add(ticketLife),
		Name: cmp.Or(strings.TrimSpace(r.PostFormValue("name")), fmt.Sprint("Guest ", number)),
	}
	if rooms[room].Name == captionRoom {
		claims.Role = token.Captioner
	} else if rooms[room].WatchOnly {
		claims.Role = token.Audience
	} else if language := rooms[room].Language; language != "" {
		claims.Role, claims.Language = token.Interpreter, language
	}
	signed, err := token.Issue(b.cluster.Key, claims)
	if err == nil && claims.Meeting == eventMeeting {
		err = b.setUp(r.Context(), r.Host)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	issued, regions := ticket{Token: signed}, b.cluster.Layout.Regions
	for _, member := range regions[(number-1)%len(regions)].Relays {
		relay, _ := b.cluster.Relay(member.Name)
		issued.Relays = append(issued.Relays, relay.HTTP.URL)
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(issued) // fails only when the reader has gone
}
