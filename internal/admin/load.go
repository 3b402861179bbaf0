package admin

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/auth/token"
)

// Bounds of a load test.
const (
	MaxLoadTokens = 50_000
	LongestLoad   = time.Hour
)

// LoadPrefix begins the name of a load test's meeting. So an admin token opens nobody's real one.
const LoadPrefix = "trunkline:load:"

// LoadTokens admit a synthetic crowd. Their subjects are Subjects followed by 0, 1 and so on.
type LoadTokens struct {
	Subjects string   `json:"subjects"`
	Tokens   []string `json:"tokens"`
}

func (s *Service) issueLoadTokens(r *http.Request) any {
	role := token.Role(r.PathValue("role"))
	count, _ := strconv.Atoi(r.PathValue("count")) // or zero
	if count < 1 || count > MaxLoadTokens || role != token.Speaker && role != token.Audience {
		return &Problem{code: http.StatusBadRequest, Message: fmt.Sprintf("ask for 1 to %d tokens, for the role speaker or audience", MaxLoadTokens)}
	}
	issued := LoadTokens{Subjects: fmt.Sprintf("%s-%s-", role, strings.ToLower(rand.Text()[:6]))}
	for i := range count {
		signed, err := token.Issue(s.Cluster().Key, token.Claims{
			Meeting: LoadPrefix + r.PathValue("meeting"), Subject: issued.Subjects + strconv.Itoa(i), Role: role, Expires: time.Now().Add(2 * LongestLoad),
		})
		if err != nil {
			return &Problem{code: http.StatusBadRequest, Message: err.Error()}
		}
		issued.Tokens = append(issued.Tokens, signed)
	}
	return issued
}
