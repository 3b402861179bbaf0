package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// strictReplies refuses what has status 200 and is not the answer: a proxy's page, or the store's error.
// minio-go would take either for a success, or for an empty listing.
type strictReplies struct{ http.RoundTripper }

// documents has how the root of the XML that answers a request begins, by a key of its query. Stores differ in the rest.
var documents = map[string]string{"list-type": "List", "versions": "List", "delete": "Delete"}

func (t strictReplies) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	var document struct {
		XMLName xml.Name
		Code    string
	}
	if bytes.HasPrefix(bytes.TrimSpace(body), []byte("<")) { // none of the objects does
		_ = xml.Unmarshal(body, &document) // or it has no name
	}
	if document.XMLName.Local == "Error" {
		return nil, fmt.Errorf("the store answers with the error %q", document.Code)
	}
	for key, root := range documents {
		if request.URL.Query().Has(key) && !strings.HasPrefix(document.XMLName.Local, root) {
			return nil, errNotS3
		}
	}
	if len(body) > 0 && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return nil, errNotS3
	}
	return response, nil
}
