package admin_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"trunkline/internal/admin"
)

// spec is made strict, so that a field which it does not describe is an error.
var spec = sync.OnceValue(func() *openapi3.T {
	loaded := must(openapi3.NewLoader().LoadFromData(admin.OpenAPI))
	for _, schema := range loaded.Components.Schemas {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	return loaded
})

func conforms(t *testing.T, method, path string, code int, body string) {
	t.Helper()
	mux := http.NewServeMux()
	for pattern := range spec().Paths.Map() {
		mux.Handle(pattern, http.NotFoundHandler())
	}
	_, pattern := mux.Handler(httptest.NewRequestWithContext(t.Context(), method, path, nil))
	responses := spec().Paths.Value(pattern).GetOperation(method).Responses
	described := responses.Status(code)
	if code >= http.StatusBadRequest {
		described = responses.Default()
	}
	if content := described.Value.Content.Get("application/json"); content != nil || body != "" {
		var value any
		if err := json.Unmarshal([]byte(body), &value); err != nil {
			t.Fatal(err)
		}
		if err := content.Schema.Value.VisitJSON(value); err != nil {
			t.Errorf("%s %s is not as the OpenAPI file says: %v", method, path, err)
		}
	}
}

func TestTheOpenAPIFileHasExactlyTheRoutes(t *testing.T) {
	if err := spec().Validate(t.Context()); err != nil {
		t.Error(err)
	}
	var described []string
	for path, item := range spec().Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	slices.Sort(described)
	if served := slices.Sorted(slices.Values(admin.Operations())); !slices.Equal(described, served) {
		t.Errorf("described:\n%s\nserved:\n%s", strings.Join(described, "\n"), strings.Join(served, "\n"))
	}
}
