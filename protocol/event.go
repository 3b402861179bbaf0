package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// What only a host may send, to run an event.
const (
	GoBackstage Type = "go_backstage" // the audience gets no source, seat or floor until GoLive
	GoLive      Type = "go_live"
	SetEvent    Type = "set_event"  // Event, or none to delete it
	LowerHand   Type = "lower_hand" // Participant, or none for every hand
	Find        Type = "find"       // Name: some words of a name or an id. The Ack has People, Full and Unreached
)

// HandLowered tells a client that a host has lowered its hand. It answers with a SetHand.
const HandLowered Type = "hand_lowered"

// Event is how a meeting is presented to those who come.
type Event struct {
	Title  string    `json:"title,omitempty"`
	Starts time.Time `json:"starts,omitzero"`
	// Message is shown while the audience waits.
	Message string `json:"message,omitempty"`
	// Logo and Slide are the URLs of pictures. Slide is shown while the audience waits.
	Logo  string `json:"logo,omitempty"`
	Slide string `json:"slide,omitempty"`
	// Language is that of the captions and the page, for somebody whose browser asks for none that there is.
	Language string `json:"language,omitempty"`
	// Open has the meeting begin live. Otherwise it begins backstage, each time that it is held.
	Open bool `json:"open,omitempty"`
	// Record starts a recording whenever a host goes live.
	Record bool `json:"record,omitempty"`
	// Publish has each recording begin as published. Otherwise it is for hosts alone once its meeting has ended.
	Publish bool `json:"publish,omitempty"`
}

// The longest texts of an Event, in characters.
const (
	maxTitle   = 200
	maxMessage = 500
	maxURL     = 1000
)

// Check says what is wrong with an event, if anything.
func (e *Event) Check() error {
	if e.Open && e.Record {
		return errors.New("an event that begins live cannot be recorded on going live: have it begin backstage, or start its recording yourself")
	}
	_, badLanguage := ParseLanguage(e.Language)
	return cmp.Or(badLanguage, checkLine("title", e.Title, maxTitle), checkLine("message", strings.ReplaceAll(e.Message, "\n", " "), maxMessage),
		checkPicture("logo", e.Logo), checkPicture("slide", e.Slide))
}

func checkLine(what, text string, limit int) error {
	if utf8.RuneCountInString(text) > limit || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("the %s has at most %d characters, and no control character", what, limit)
	}
	return nil
}

func checkPicture(what, address string) error {
	parsed, err := url.Parse(address)
	if address != "" && (err != nil || parsed.Host == "" || parsed.User != nil || parsed.Scheme != "https" && parsed.Scheme != "http") {
		return fmt.Errorf("the %s is a picture's URL, such as https://example.com/%[1]s.png", what)
	}
	return checkLine(what, address, maxURL)
}
