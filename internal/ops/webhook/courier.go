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
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"trunkline/internal/config"
)

const (
	requestTimeout = 5 * time.Second
	// The wait after a failure doubles from firstWait to longestWait.
	firstWait   = time.Second
	longestWait = 30 * time.Second
	// giveUpAfter keeps one event that the receiver cannot take from holding up the rest for good.
	giveUpAfter = 15 * time.Minute
	// maxReply is read so that the connection can be used again.
	maxReply = 64 << 10
)

// courier posts events to the one URL, and backs off while that fails.
type courier struct {
	target  config.WebhookTarget
	client  *http.Client
	wait    time.Duration
	retryAt time.Time
	// The first and last of a run of failures. A success ends it, and so does time in which nothing was tried, as in a power cut.
	failingSince, failedAt time.Time
}

func newCourier(target config.WebhookTarget) courier {
	return courier{target: target, client: &http.Client{
		Timeout: requestTimeout, Transport: http.DefaultTransport.(*http.Transport).Clone(),
		// Events go only where the operator said.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (c *courier) due() bool { return !time.Now().Before(c.retryAt) }

func (c *courier) reset() { c.wait, c.retryAt = 0, time.Time{} }

// deliver reports whether an event is done with: the receiver has it, or it has been tried for long enough.
func (c *courier) deliver(ctx context.Context, event Event, log *slog.Logger) bool {
	switch err := c.post(ctx, event); {
	case err == nil:
	case min(time.Since(event.Time), time.Since(c.failingSince)) < giveUpAfter || errors.Is(err, context.Canceled):
		log.Warn("webhook failed, and will be tried again", "event", event.ID, "type", event.Type, "cause", err)
		return false
	default:
		log.Error("webhook given up", "event", event.ID, "type", event.Type, "cause", err)
		c.reset()
	}
	return true
}

// post's errors never quote the URL, which may hold a secret.
func (c *courier) post(ctx context.Context, event Event) error {
	err := c.try(ctx, event)
	if err == nil {
		c.reset()
		c.failedAt = time.Time{}
		return nil
	}
	if time.Since(c.failedAt) > 2*longestWait {
		c.failingSince = time.Now()
	}
	c.failedAt = time.Now()
	c.wait = min(max(2*c.wait, firstWait), longestWait)
	c.retryAt = time.Now().Add(c.wait)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return withURL.Err
	}
	return err
}

func (c *courier) try(ctx context.Context, event Event) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.target.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", event.ID)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", signature(c.target.Secret, event.ID, timestamp, body))
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxReply)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered %d", response.StatusCode)
	}
	return nil
}

// signature follows the Standard Webhooks specification.
func signature(secret []byte, id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(id + "." + timestamp + "."))
	mac.Write(body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}
