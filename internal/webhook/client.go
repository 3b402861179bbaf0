package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/sys/outbound"
	"trunkline/internal/webhook/reporter"
)

const (
	// requestTimeout is within the 15 to 30 s that Standard Webhooks advises.
	requestTimeout = 20 * time.Second
	// maxReply is read so that the connection can be used again.
	maxReply = 64 << 10
)

// client posts events to the one URL, as the Standard Webhooks specification says.
type client struct {
	*http.Client
	target config.WebhookTarget
}

func newClient(target config.WebhookTarget) client {
	return client{outbound.Client(requestTimeout), target}
}

// post's errors never quote the URL, which may hold a secret.
func (c client) post(ctx context.Context, event Event) reporter.Outcome {
	response, err := c.send(ctx, event)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	if err != nil {
		return reporter.Outcome{Err: err}
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxReply)
	if response.StatusCode/100 == 2 {
		return reporter.Outcome{}
	}
	return reporter.Outcome{
		Err:        fmt.Errorf("the receiver answered %d", response.StatusCode),
		RetryAfter: retryAfter(response.Header.Get("Retry-After")), Gone: response.StatusCode == http.StatusGone,
		Refused: response.StatusCode/100 == 4 && response.StatusCode != http.StatusTooManyRequests,
	}
}

func (c client) send(ctx context.Context, event Event) (*http.Response, error) {
	body, err := json.Marshal(event)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.target.URL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", event.ID)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", signatures(c.target.Secrets, event.ID, timestamp, body))
	return c.Do(request)
}

// retryAfter reads seconds or a date, as in RFC 9110. Anything else is zero.
func retryAfter(header string) time.Duration {
	if date, err := http.ParseTime(header); err == nil {
		return max(0, time.Until(date))
	}
	seconds, _ := strconv.ParseUint(header, 10, 32) // too many give the most
	return time.Duration(seconds) * time.Second
}

func signatures(secrets [][]byte, id, timestamp string, body []byte) string {
	var all []string
	for _, secret := range secrets {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(id + "." + timestamp + "."))
		mac.Write(body)
		all = append(all, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	}
	return strings.Join(all, " ")
}
