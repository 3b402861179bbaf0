package config

import (
	"net/netip"
	"net/url"
	"slices"

	"trunkline/internal/auth/token"
	"trunkline/internal/config/strictyaml"
)

// Issuer is an identity provider whose tokens let people in.
type Issuer struct {
	Issuer   string `yaml:"issuer,required"`   // its tokens' iss
	Audience string `yaml:"audience,required"` // which their aud must name
	JWKSURL  string `yaml:"jwks_url,required"` // where its public keys are
}

func (c *checker) addIssuer(at strictyaml.Place, issuer Issuer) error {
	parsed, err := url.Parse(issuer.JWKSURL)
	switch {
	case issuer.Issuer == "" || issuer.Issuer == token.OwnIssuer:
		return at.At("issuer").Errorf("must be the iss of the provider's tokens, like https://login.example.com")
	case slices.ContainsFunc(c.Issuers, func(other Issuer) bool { return other.Issuer == issuer.Issuer }):
		return at.At("issuer").Errorf("there is already an issuer %q", issuer.Issuer)
	case issuer.Audience == "":
		return at.At("audience").Errorf("must be the aud of the tokens that are meant for this cluster")
	case err != nil || parsed.Hostname() == "" || parsed.User != nil || parsed.Scheme != "https" && parsed.Scheme != "http":
		return at.At("jwks_url").Errorf("must be like https://login.example.com/.well-known/jwks.json")
	case parsed.Scheme == "http" && !isLoopback(parsed.Hostname()):
		return at.At("jwks_url").Errorf("must start with https://, since whoever can change the keys on their way can let anybody in")
	}
	c.Issuers = append(c.Issuers, issuer)
	return nil
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}
