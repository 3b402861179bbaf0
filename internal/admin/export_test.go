package admin

import (
	"net/http"
	"net/http/httptest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"trunkline/internal/base/inspect"
)

// Operations lists the API's methods and paths.
func Operations() (operations []string) {
	for _, route := range routes {
		operations = append(operations, route.method+" "+route.path)
	}
	return operations
}

// OpenAPI is the file that the API serves.
var OpenAPI = openAPI

type limitedTrunk struct{ collector }

func (limitedTrunk) Collect(out chan<- prometheus.Metric) {
	collectTrunk(scrape{out: out}, "west", []inspect.Way{{To: "west", Capacity: 1}})
}

// LimitedTrunkMetrics is what a gateway exports of a trunk that has shown a limit, as loopback does not.
func LimitedTrunkMetrics() string {
	registry, response := prometheus.NewRegistry(), httptest.NewRecorder()
	registry.MustRegister(limitedTrunk{})
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, new(http.Request))
	return response.Body.String()
}
