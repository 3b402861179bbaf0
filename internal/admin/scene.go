package admin

import (
	"net/http"

	"trunkline/protocol"
)

var sceneDocument = document{name: "scene", kind: protocol.SetScene, blank: func() interface{ Check() error } { return new(protocol.Scene) }}

// OnAir has no Scene unless a host has chosen one.
type OnAir struct {
	Scene *protocol.Scene `json:"scene,omitempty"`
	// Unreached may have a later ruling.
	Unreached []string `json:"unreached,omitempty"`
}

func (s *Service) getScene(r *http.Request) any {
	reading, unreached, problem := s.readDecided(r, protocol.ClearScene)
	if problem != nil {
		return problem
	}
	return versioned{reading.Version, &OnAir{reading.Scene, unreached}}
}
