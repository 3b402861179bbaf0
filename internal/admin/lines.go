package admin

import (
	"net/http"

	"trunkline/internal/base/inspect"
)

func (s *Service) getLines(r *http.Request) any {
	status := s.status(r.Context(), aboutHealth)
	return struct {
		Coverage
		Lines inspect.Lines `json:"lines"`
	}{status.Coverage, append(inspect.Lines{}, status.Lines...)}
}
