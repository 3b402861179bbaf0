package admin

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// oldestShared bounds a request's max-age.
const oldestShared = 30 * time.Second

// recentReplies lets requests that state a max-age share one round of questions, however many consoles are open.
// Any other request gets a reply that was begun after it came.
type recentReplies struct {
	mu    sync.Mutex
	byURL map[string]*recentReply
}

type recentReply struct {
	begun time.Time
	body  func() any
}

// shared makes a handler that heeds max-age. Its reply must be the same for every token.
func shared(handle func(*Service, *http.Request) any) func(*Service, *http.Request) any {
	return func(s *Service, r *http.Request) any {
		var seconds uint16
		if _, err := fmt.Sscanf(r.Header.Get("Cache-Control"), "max-age=%d", &seconds); err != nil || seconds == 0 {
			return handle(s, r)
		}
		lasting := r.Clone(context.WithoutCancel(r.Context())) // others may wait for it
		return s.recent.find(r.URL.RequestURI(), min(time.Duration(seconds)*time.Second, oldestShared), func() any { return handle(s, lasting) }).body()
	}
}

func (c *recentReplies) find(url string, maxAge time.Duration, body func() any) *recentReply {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.byURL[url]; last != nil && time.Since(last.begun) < maxAge {
		return last
	}
	if c.byURL == nil {
		c.byURL = map[string]*recentReply{}
	}
	reply := &recentReply{time.Now(), sync.OnceValue(body)}
	c.byURL[url] = reply
	time.AfterFunc(maxAge, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.byURL[url] == reply {
			delete(c.byURL, url)
		}
	})
	return reply
}
