package config

import (
	"strings"
	"testing"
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
		s3.AccessKey = "id"
		switch c, err := writeAndLoad(t, func(f *File) { f.Key, f.KeyEnv, f.Recordings.S3 = NewKey(), "", &s3 }); {
		case err == nil && (want != "" || *c.Bucket != BucketTarget{Host: "s3.example.com", Bucket: "shows", Prefix: "town halls/", AccessKey: "id", Secret: "hush", Secure: true}):
			t.Errorf("%+v gives %+v", s3, c.Bucket)
		case err != nil && (want == "" || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush")):
			t.Errorf("%+v gives %v, want %q", s3, err, want)
		}
	}
	if _, err := writeAndLoad(t, func(f *File) { f.Key, f.KeyEnv, f.Recordings.KeepDays = NewKey(), "", new(0) }); err == nil {
		t.Error("keep_days may be zero")
	}
}
