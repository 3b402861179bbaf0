package relay

import (
	"net/http"

	"trunkline/internal/auth/signin"
)

func (r *Relay) registerSignIn(mux *http.ServeMux) {
	service := &signin.Service{Cluster: r.cluster.Load, Rulings: r.moderation, Log: r.log}
	service.Register(mux)
	mux.HandleFunc("POST "+signin.ScreenPath, service.AdmitScreen)
}
