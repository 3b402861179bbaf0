package config

import (
	"cmp"
	"net/url"
	"regexp"
	"strings"

	"trunkline/internal/auth/access"
	"trunkline/internal/config/strictyaml"
)

// SignIn is the OpenID Connect provider at which a meeting's one link signs people in.
type SignIn struct {
	Issuer   string `yaml:"issuer,required"`
	ClientID string `yaml:"client_id,required"`
	// One of these gives the client secret, unless the provider needs none.
	SecretFile string `yaml:"secret_file,omitempty"`
	SecretEnv  string `yaml:"secret_env,omitempty"`
	// Scopes are asked for beside openid, profile and email.
	Scopes      []string `yaml:"scopes,omitempty,flow"`
	GroupsClaim string   `yaml:"groups_claim,omitempty"`
	IDClaim     string   `yaml:"id_claim,omitempty"` // it names the participant
	// Organisers has the rules for who may hold events of their own.
	Organisers []string `yaml:"organisers,omitempty,flow"`

	Secret string `yaml:"-"`
}

// validOrigin is what a Content-Security-Policy takes.
var validOrigin = regexp.MustCompile(`^https?://(\*\.)?[A-Za-z0-9][A-Za-z0-9.-]*(:\d{1,5})?$`)

func (c *checker) setSignIn(root strictyaml.Place, f *File) (err error) {
	for i, origin := range f.FrameAncestors {
		origin = strings.TrimSuffix(origin, "/")
		if !validOrigin.MatchString(origin) {
			return root.At("frame_ancestors", i).Errorf("must be like https://intranet.example.com or https://*.example.com, with no path")
		}
		c.FrameAncestors = append(c.FrameAncestors, origin)
	}
	if f.SignIn == nil {
		return nil
	}
	at, s := root.At("sign_in"), *f.SignIn
	parsed, err := url.Parse(s.Issuer)
	switch {
	case err != nil || parsed.Hostname() == "" || strings.Contains(parsed.Path, "/.well-known") || parsed.Scheme != "https" && !isLoopback(parsed.Hostname()):
		return at.At("issuer").Errorf("must be the provider's issuer, like https://login.example.com")
	case s.ClientID == "":
		return at.At("client_id").Errorf("must be the id that the provider gave this application")
	case s.SecretFile != "" && s.SecretEnv != "":
		return at.Errorf("give secret_file or secret_env, not both")
	}
	if err := (&access.List{Hosts: s.Organisers}).Check(); err != nil {
		return at.At("organisers").Errorf("%v", err)
	}
	s.GroupsClaim, s.IDClaim = cmp.Or(s.GroupsClaim, "groups"), cmp.Or(s.IDClaim, "sub")
	s.Secret, err = c.readSecret(at, s.SecretFile, s.SecretEnv)
	c.SignIn = &s
	return err
}
