package config

import (
	"encoding/base64"
	"net/url"
	"strings"

	"trunkline/internal/config/strictyaml"
)

// leastSecret is the Standard Webhooks specification's, in bytes.
const leastSecret = 24

// Webhook is where events go. Exactly one of SecretFile and SecretEnv gives the secret that signs them.
type Webhook struct {
	URL        string `yaml:"url,required"`
	SecretFile string `yaml:"secret_file,omitempty"`
	SecretEnv  string `yaml:"secret_env,omitempty"`
	// Visits has every relay also send the records of its visits.
	// The receiver then has them without collecting logs; the gain was not measured. It is off because they name
	// participants, and one comes for every visit. Turn it on to report attendance. See journal/a-record-for-each-visit.md.
	Visits bool `yaml:"visits,omitempty"`
}

// WebhookTarget is a Webhook that has been checked, with its secret read.
type WebhookTarget struct {
	URL    string
	Secret []byte
	Visits bool
}

// setWebhook's errors quote neither the secret nor the URL, which may hold one.
func (c *checker) setWebhook(at strictyaml.Place, hook *Webhook) error {
	if hook == nil {
		return nil
	}
	if parsed, err := url.Parse(hook.URL); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return at.At("url").Errorf("must be like https://app.example.com/hooks/trunkline")
	}
	if (hook.SecretFile == "") == (hook.SecretEnv == "") {
		return at.Errorf("give secret_file or secret_env: exactly one of these")
	}
	text, err := c.readSecret(at, hook.SecretFile, hook.SecretEnv)
	if err != nil {
		return err
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(text, "whsec_"))
	if err != nil || len(secret) < leastSecret {
		return at.Errorf("the secret must be %d or more random bytes in base64 (`openssl rand -base64 32` makes one)", leastSecret)
	}
	c.Webhook = &WebhookTarget{URL: hook.URL, Secret: secret, Visits: hook.Visits}
	return nil
}
