// Package token issues and checks entry tokens: JWTs signed with HS256, under a key derived from
// the cluster key.
package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

const (
	// keyLabel sets the signing key apart from the cluster key's other uses.
	keyLabel = "trunkline entry token v1"
	// maxText bounds, in bytes, the names that relays store and pass on.
	maxText = 128
	// maxToken bounds the work done for a stranger, in bytes. It leaves room for the groups that identity providers list.
	maxToken = 16 << 10
	// lastDate is the end of the year 9999, in seconds since 1970.
	lastDate = 253402300799
	// ClockSkew is how far the issuer's clock may be from a relay's.
	ClockSkew = 5 * time.Second
)

// Why a token is refused. The errors never quote it.
var (
	ErrMalformed = errors.New("the token is malformed")
	ErrSignature = errors.New("the token was not signed with this cluster's key")
	ErrExpired   = errors.New("the token has expired")
	ErrTooEarly  = errors.New("the token is not valid yet")
	// ErrAwaitingKeys is no verdict: the token may be good once its issuer's keys have come.
	ErrAwaitingKeys = errors.New("this relay lacks the token's key, and cannot fetch it from its issuer")
)

// errNoMeeting is what a provider's ordinary token gets.
var errNoMeeting = fmt.Errorf("%w: the meeting is empty, so its issuer must add a claim named meeting", ErrMalformed)

// Role is what a token's holder may do.
type Role = protocol.Role

// The roles.
const (
	Host        = protocol.Host
	Speaker     = protocol.Speaker
	Guest       = protocol.Guest
	Audience    = protocol.Audience
	Captioner   = protocol.Captioner
	Interpreter = protocol.Interpreter
)

// Claims is what a token says.
type Claims struct {
	Meeting string
	Subject string // who holds it, in the operator's terms
	Name    string // shown to others; may be empty
	Role    Role
	Expires time.Time
	// Issued tells the tokens of a meeting that was ended from those of the next under its name.
	// Issue takes zero to mean now, and Verify gives zero for a token that does not say.
	Issued time.Time
	// Generation, unless zero, is the meeting's when the token was issued. It tells that apart whatever the clocks say.
	Generation uint64
	// LeastGeneration is for an issuer that could not ask every relay. It keeps earlier meetings' activity from the holder, and voids nothing.
	LeastGeneration uint64
	// Captions lets the holder post them, whatever the role.
	Captions bool
	// Language is an Interpreter's, and nobody else's.
	Language string
	// Grounds and Traits, in a sign-in's token, are what the meeting's access list judges it by.
	Grounds, Traits string
	// Issuer is set only in an identity provider's token. If Sub is set, Subject is one of the holder's Names.
	Issuer, Sub string
}

// check also gives the language its usual form.
func (c *Claims) check() (err error) {
	for _, text := range []struct {
		name, value string
		optional    bool
	}{{"meeting", c.Meeting, false}, {"subject", c.Subject, false}, {"name", c.Name, true}} {
		if strings.TrimSpace(text.value) == "" && !text.optional {
			return fmt.Errorf("the %s is empty", text.name)
		}
		if err := CheckText(text.name, text.value); err != nil {
			return err
		}
	}
	if c.Role != Audience && c.Role != Captioner && c.Role != Interpreter && !c.Role.MaySend() {
		return errors.New("the role must be host, speaker, guest, interpreter, captioner or audience")
	}
	if (c.Role == Interpreter) != (c.Language != "") {
		return errors.New("an interpreter needs a language, such as ja or pt-BR, and no other role has one")
	}
	c.Language, err = protocol.ParseLanguage(c.Language)
	if err != nil {
		return err
	}
	if c.Expires.IsZero() {
		return errors.New("the expiry is missing")
	}
	return nil
}

// CheckText says why no token can hold a text, if none can. what names it in the error.
func CheckText(what, text string) error {
	switch {
	case len(text) > maxText:
		return fmt.Errorf("the %s is longer than %d bytes", what, maxText)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Errorf("the %s has a control character, or is not UTF-8", what)
	}
	return nil
}

// Payload is a token's JSON.
type Payload struct {
	Meeting string `json:"meeting"`
	Name    string `json:"name,omitempty"`
	Role    Role   `json:"role"`
	// Generation has a long name, since an identity provider's token may have any claim.
	Generation      uint64 `json:"meeting_generation,omitempty"`
	LeastGeneration uint64 `json:"least_meeting_generation,omitempty"`
	Captions        bool   `json:"meeting_captions,omitempty"`
	Language        string `json:"meeting_language,omitempty"`
	Grounds         string `json:"meeting_grounds,omitempty"`
	Traits          string `json:"meeting_traits,omitempty"`
	jwt.RegisteredClaims
}

// UnmarshalJSON tells names apart by case, as RFC 7519 does and encoding/json does not.
func (read *Payload) UnmarshalJSON(text []byte) error {
	type plain Payload
	return json.Unmarshal(text, (*plain)(read), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), boundedDates)
}

// Unread is claims that wait to be read until it is known whose they are.
type Unread struct {
	jwt.RegisteredClaims // empty
	Text                 []byte
}

// UnmarshalJSON implements json.Unmarshaler.
func (u *Unread) UnmarshalJSON(text []byte) error {
	u.Text = slices.Clone(text)
	return nil
}

// boundedDates holds dates between 1970 and lastDate, since jwt.NumericDate wraps near 2^63 seconds.
var boundedDates = json.WithUnmarshalers(json.UnmarshalFunc(func(text []byte, date *jwt.NumericDate) error {
	err := date.UnmarshalJSON(text)
	if seconds, _ := strconv.ParseFloat(strings.Trim(string(text), `"`), 64); seconds < 0 || seconds > lastDate {
		date.Time = time.Unix(int64(min(max(seconds, 0), lastDate)), 0)
	}
	return err
}))

// SigningKey is the HS256 key. A service that holds it can issue tokens, and nothing else.
func SigningKey(key cluster.Key) []byte { return derive(key, keyLabel) }

func derive(key cluster.Key, label string) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(label))
	return mac.Sum(nil)
}

// Issue returns a signed token.
func Issue(key cluster.Key, claims Claims) (string, error) {
	if err := claims.check(); err != nil {
		return "", err
	}
	if claims.Issued.IsZero() {
		claims.Issued = time.Now()
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, Payload{
		Meeting:    claims.Meeting,
		Name:       claims.Name,
		Role:       claims.Role,
		Language:   claims.Language,
		Generation: claims.Generation, LeastGeneration: claims.LeastGeneration, Captions: claims.Captions, Grounds: claims.Grounds, Traits: claims.Traits,
		RegisteredClaims: jwt.RegisteredClaims{
			Subject: claims.Subject, ExpiresAt: jwt.NewNumericDate(claims.Expires), IssuedAt: jwt.NewNumericDate(claims.Issued),
		},
	}).SignedString(SigningKey(key))
}

// Verify returns what a token says. With ErrExpired the claims are returned too, and are genuine,
// so that a session which began in time can resume. With any other error they are empty.
func Verify(key cluster.Key, token string, now time.Time) (Claims, error) {
	if len(token) > maxToken {
		return Claims{}, ErrMalformed
	}
	var unread Unread
	var read Payload
	_, err := jwt.ParseWithClaims(token, &unread, func(*jwt.Token) (any, error) { return SigningKey(key), nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithoutClaimsValidation())
	if errors.Is(err, jwt.ErrTokenSignatureInvalid) {
		return Claims{}, ErrSignature
	} else if err != nil || read.UnmarshalJSON(unread.Text) != nil {
		return Claims{}, ErrMalformed
	}
	return read.Judge(now)
}

// Judge is the part of Verify that follows a good signature.
func (read *Payload) Judge(now time.Time) (Claims, error) {
	claims := Claims{
		Meeting: read.Meeting, Subject: read.Subject, Name: read.Name, Role: read.Role, Language: read.Language,
		Generation: read.Generation, LeastGeneration: read.LeastGeneration, Captions: read.Captions, Grounds: read.Grounds, Traits: read.Traits,
	}
	if read.ExpiresAt != nil {
		claims.Expires = read.ExpiresAt.Time
	}
	if read.IssuedAt != nil {
		claims.Issued = read.IssuedAt.Time
	}
	if claims.Meeting == "" {
		return Claims{}, errNoMeeting
	}
	if err := claims.check(); err != nil {
		return Claims{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if now.Add(ClockSkew).Before(claims.Issued) { // no ending could void it
		return Claims{}, fmt.Errorf("%w: its iat, which is in seconds, is ahead of this relay's clock", ErrTooEarly)
	}
	if read.NotBefore != nil && now.Add(ClockSkew).Before(read.NotBefore.Time) {
		return Claims{}, ErrTooEarly
	}
	if now.Add(-ClockSkew).After(claims.Expires) {
		return claims, ErrExpired
	}
	return claims, nil
}

// UnderAny verifies a token under the first of keys that signed it. verify is Verify or VerifyAdmin.
func UnderAny[T any](verify func(cluster.Key, string, time.Time) (T, error), keys []cluster.Key, token string, now time.Time) (says T, err error) {
	err = ErrSignature
	for i := 0; i < len(keys) && errors.Is(err, ErrSignature); i++ {
		says, err = verify(keys[i], token, now)
	}
	return says, err
}
