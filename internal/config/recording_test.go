package config

import (
	"strings"
	"testing"

	"trunkline/internal/config/strictyaml"
)

func TestABucketNeedsItsKeyAndAPlainAddress(t *testing.T) {
	t.Setenv("SECRET", "hush")
	for want, s3 := range map[string]S3{
		"":                 {Endpoint: "https://s3.example.com/", Bucket: "shows", Prefix: "/town halls/", SecretEnv: "SECRET"},
		"exactly one":      {Endpoint: "https://s3.example.com", Bucket: "shows"},
		"must be like":     {Endpoint: "s3.example.com", Bucket: "shows", SecretEnv: "SECRET"},
		"no bucket or key": {Endpoint: "https://id:hush@s3.example.com", Bucket: "shows", SecretEnv: "SECRET"},
		"bare name":        {Endpoint: "https://s3.example.com", Bucket: "s3://shows", SecretEnv: "SECRET"},
	} {
		c := new(checker)
		switch err := c.setRecordings(strictyaml.Place{}, Recordings{S3: &s3}); {
		case err == nil && (want != "" || *c.Bucket != BucketTarget{Host: "s3.example.com", Bucket: "shows", Prefix: "town halls/", Secret: "hush", Secure: true}):
			t.Errorf("%+v gives %+v", s3, c.Bucket)
		case err != nil && (want == "" || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush")):
			t.Errorf("%+v gives %v, want %q", s3, err, want)
		}
	}
	if new(checker).setRecordings(strictyaml.Place{}, Recordings{KeepDays: new(0)}) == nil {
		t.Error("keep_days may be zero")
	}
}
