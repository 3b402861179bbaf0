package admin

import (
	"fmt"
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

// DescribeThinLine says what a line lacks.
func DescribeThinLine(l inspect.Line) string {
	return fmt.Sprintf("the line of %s is too thin: its %d viewers want %.1f Mbps, and it has room for %.1f",
		l.Address, l.Viewers, float64(l.Wanted)/1e6, float64(l.Capacity)/1e6)
}
