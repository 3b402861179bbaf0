package signin

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation"
)

// ScreenPath takes a form with meeting and secret, and answers with a bare token. It needs no provider.
// The token is for the meeting as it is now, so a screen's link outlasts endings.
const ScreenPath = "/v1/sign-in/screen"

// AdmitScreen answers 403 only if the access list has no such secret. After 503 another relay may do better.
func (s *Service) AdmitScreen(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	switch signed, err := s.screenToken(ctx, r.PostFormValue("meeting"), r.PostFormValue("secret")); {
	case err != nil:
		http.Error(w, errUnavailable.words, errUnavailable.status)
	case signed == "":
		http.Error(w, "The meeting has no screen with that secret.", http.StatusForbidden)
	default:
		_, _ = io.WriteString(w, signed) // fails only when the reader has gone
	}
}

func (s *Service) screenToken(ctx context.Context, meeting, secret string) (string, error) {
	if meeting == "" || token.CheckText("meeting", meeting) != nil {
		return "", nil //nolint:nilerr // no such meeting has a screen
	}
	if err := s.Rulings.Await(ctx, meeting); err != nil {
		return "", err
	}
	var list access.List
	text, version, err := s.Rulings.Document(meeting, moderation.SetAccess)
	if len(text) > 0 {
		err = json.Unmarshal(text, &list)
	}
	name, grounds := list.Screen(secret, version)
	if err != nil || name == "" {
		return "", err
	}
	return token.Issue(s.Cluster().Key, token.Claims{
		Meeting: meeting, Subject: access.ScreenPrefix + name, Name: name, Role: token.Audience, Grounds: grounds,
		Issued: s.Rulings.Date(), Expires: s.Rulings.Date().Add(tokenLife), Generation: s.Rulings.Generation(meeting),
	})
}
