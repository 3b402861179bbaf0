package protocol

import (
	"fmt"
	"time"

	"golang.org/x/text/language"
)

// Interpreter is a role that only a token has, with a language. Its holder stands as a Speaker who may send only a microphone.
// That is a Source with a Language, which is heard by those alone who have chosen it.
const Interpreter Role = "interpreter"

// Listen chooses the Language whose interpreters the client gets beside the floor, or with none the floor alone.
// It is not saved, so each Join states it too.
const Listen Type = "listen"

// Relays mix nothing. Whoever plays the sound has all other voices at FloorGain, until the interpreter has been silent for FloorReturnsAfter.
const (
	FloorGain         = 0.2
	FloorReturnsAfter = 1500 * time.Millisecond
)

// maxLanguage is the length that RFC 5646, section 4.4.1, has every program allow.
const maxLanguage = 35

// ParseLanguage gives a tag in its usual form, so that pt-br and pt-BR are one channel. Empty stays empty.
func ParseLanguage(tag string) (string, error) {
	if tag == "" {
		return "", nil
	}
	if len(tag) <= maxLanguage {
		parsed, err := language.Parse(tag)
		if _, confidence := parsed.Base(); err == nil && confidence == language.Exact && len(parsed.Extensions()) == 0 {
			return parsed.String(), nil
		}
	}
	return "", fmt.Errorf("%.40q is no language: give a tag such as ja or pt-BR", tag)
}
