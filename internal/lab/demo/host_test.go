package demo

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
)

func TestTheDemoGivesNoTicketToAnotherSitesName(t *testing.T) {
	site := NewSite()
	site.Name = "demo.test"
	site.Open(&config.Cluster{Layout: &cluster.Layout{Regions: []cluster.Region{{Name: "east"}}}})
	for host, served := range map[string]bool{
		"127.0.0.1:8080": true, "[::1]:8080": true, "LOCALHOST": true, "demo.test:8080": true,
		"other.example:8080": false, "localhost.example": false, "127.0.0.1.example:8080": false,
	} {
		request, reply := httptest.NewRequest(http.MethodPost, "http://"+host+"/tickets", strings.NewReader("room="+GuestMeeting)), httptest.NewRecorder()
		request.Header.Set("Origin", "http://"+host)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		if site.ServeHTTP(reply, request); (reply.Code == http.StatusOK) != served {
			t.Errorf("%s got %d", host, reply.Code)
		}
	}
}
