package config

import (
	"bytes"
	"encoding/base64"
	"slices"
	"testing"

	"trunkline/internal/config/strictyaml"
)

func TestAWebhookMayHaveSeveralSecrets(t *testing.T) {
	short, long := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 64)
	a, b := base64.StdEncoding.EncodeToString(short), base64.StdEncoding.EncodeToString(long)
	for text, want := range map[string][][]byte{
		b[:64] + "\n" + b[64:]:          {long}, // as openssl prints it
		a + "\r\nwhsec_" + b + "\r\n":   {short, long},
		"whsec_" + b + " whsec_" + a:    {long, short},
		a + "\n" + b:                    nil,
		"whsec_" + a + "\nwhsec_short=": nil,
	} {
		t.Setenv("SECRET", text)
		c := &checker{Cluster: Cluster{Source: &Source{Secrets: map[string]string{}}}}
		err := c.setWebhook(strictyaml.Place{}, &Webhook{URL: "https://app.test", SecretEnv: "SECRET"})
		if (err != nil) != (want == nil) || err == nil && !slices.EqualFunc(c.Webhook.Secrets, want, bytes.Equal) {
			t.Errorf("%q gives %+v: %v", text, c.Webhook, err)
		}
	}
}
