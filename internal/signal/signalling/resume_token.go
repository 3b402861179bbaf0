package signalling

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A resume token is the session store's token, a date, and a seal by which a relay states that the session
// was alive then, and whose it was. An expired entry token is honoured only beside a recent statement about
// the same subject and role. Any relay can check that alone, so it holds when the session's cell is out of reach.
const (
	sealSeparator = "~"
	sealSize      = 16
	// restateEvery is also short enough to keep an idle WebSocket open through a reverse proxy.
	restateEvery = 20 * time.Second
	// statementLife covers restateEvery, the two minutes that a session has to resume, and clocks that differ.
	statementLife = 150 * time.Second
)

func seal(key cluster.Key, storeToken string, alive time.Time, holder token.Claims) string {
	mac := hmac.New(sha256.New, key[:])
	_, _ = fmt.Fprintf(mac, "trunkline session alive %q %d %q %q", storeToken, alive.Unix(), holder.ShortName(), holder.Role)
	tag := base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:sealSize])
	return strings.Join([]string{storeToken, strconv.FormatInt(alive.Unix(), 10), tag}, sealSeparator)
}

// credentials are what a client has shown.
type credentials struct {
	claims     token.Claims
	storeToken string        // unchecked
	entitled   time.Time     // the latest date at which the client is known to have had a right to the meeting
	terms      session.Terms // of the store's token, if that is its holder's
	resume     string        // as shown
}

// authenticate checks a request's entry token.
func (n *Node) authenticate(m *protocol.Message) (credentials, *refusal) {
	claims, err := n.verify(m.Token)
	storeToken, _, _ := strings.Cut(m.Resume, sealSeparator)
	terms, foreign := n.config.Sessions.Terms(storeToken, claims.Meeting, claims.Names())
	if err == nil {
		return credentials{claims, storeToken, n.date(), terms, m.Resume}, nil
	}
	if !errors.Is(err, token.ErrExpired) || m.Resume == "" {
		return credentials{}, tokenRefusal(err)
	}
	alive, sealed := n.statementOf(m.Resume, claims)
	switch {
	case foreign != nil || !sealed:
		return credentials{}, &refusal{protocol.BadToken, "the token has expired, and the resume token was not given to its holder"}
	case n.date().Sub(alive).Abs() > statementLife:
		return credentials{}, &refusal{protocol.BadToken, "the token has expired, and the resume token is too old to stand in for it"}
	}
	return credentials{claims, storeToken, alive, terms, m.Resume}, nil
}

// statementOf gives a resume token's date, and whether a relay has sealed it for this subject and role.
func (n *Node) statementOf(resume string, holder token.Claims) (alive time.Time, sealed bool) {
	storeToken, statement, _ := strings.Cut(resume, sealSeparator)
	date, _, _ := strings.Cut(statement, sealSeparator)
	seconds, _ := strconv.ParseInt(date, 10, 64) // a bad one fails the seal
	alive = time.Unix(seconds, 0)
	return alive, slices.ContainsFunc(n.config.Cluster().Keys(), func(key cluster.Key) bool {
		return hmac.Equal([]byte(resume), []byte(seal(key, storeToken, alive, holder)))
	})
}

func (s *clientSession) resumeToken() string {
	return seal(s.node.config.Cluster().Key, s.record.Token(), s.entitled, s.claims)
}

// sendResumeToken replaces the client's.
func (s *clientSession) sendResumeToken() {
	s.conn.send(&protocol.Message{Type: protocol.ResumeToken, Resume: s.resumeToken()})
}

// setEntitled dates the session's resume tokens, and plans the next.
func (s *clientSession) setEntitled(date time.Time) {
	n := s.node
	s.entitled = date
	s.restateAt = n.now.Add(restateEvery - max(0, n.date().Sub(date))).Ceil(time.Second)
	n.sweepBy(s.restateAt)
}

// restate renews the statement if that is due, and returns when it next is. A resume gets none before the
// store has answered, so that trying one again and again does not keep an ended session's statement fresh.
func (s *clientSession) restate() mono.Time {
	if s.resuming || s.leaving || s.superseded || s.conn.closed || s.node.draining {
		return mono.Never
	}
	if s.node.now >= s.restateAt {
		s.setEntitled(s.node.date())
		s.record.Alive(s.entitled)
		s.record.Reached(s.savedVersion)
		s.record.ServedBy(s.soleSender())
		s.sendResumeToken()
	}
	return s.restateAt
}

// followKey replaces the resume tokens when the signing key changes, since the old one may be retired next.
func (n *Node) followKey() {
	key := n.config.Cluster().Key
	if key == n.key {
		return
	}
	n.key = key
	for c := range n.all() {
		if conn, signalled := c.(*Conn); signalled && conn.session != nil && !conn.session.superseded {
			conn.session.sendResumeToken()
		}
	}
}
