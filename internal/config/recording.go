package config

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
	"time"

	"trunkline/internal/config/strictyaml"
)

const maxKeepDays = 36500

// Recordings says where recordings are kept, and for how long. By default they stay on relays' disks until they are deleted.
type Recordings struct {
	KeepDays *int `yaml:"keep_days,omitempty"`
	S3       *S3  `yaml:"s3,omitempty"`
}

// S3 is a bucket. Exactly one of SecretFile and SecretEnv gives its secret key.
type S3 struct {
	Endpoint   string `yaml:"endpoint,required"`
	Bucket     string `yaml:"bucket,required"`
	Region     string `yaml:"region,omitempty"`
	Prefix     string `yaml:"prefix,omitempty"`
	AccessKey  string `yaml:"access_key,required"`
	SecretFile string `yaml:"secret_file,omitempty"`
	SecretEnv  string `yaml:"secret_env,omitempty"`
}

// BucketTarget is an S3 that has been checked, with its secret read. Prefix ends with a slash.
type BucketTarget struct {
	Host, Bucket, Region, Prefix, AccessKey, Secret string
	Secure                                          bool
}

// DeletesSooner reports whether keep_days is less than an earlier one.
func (c *Cluster) DeletesSooner(before time.Duration) bool {
	return c.KeepRecordings != 0 && (before == 0 || c.KeepRecordings < before)
}

// MayCutKeepDays reports whether that number deletes sooner than before, and may lack digits, in a file that is half copied.
func (c *Cluster) MayCutKeepDays(before time.Duration) bool {
	if c.Source == nil || !c.DeletesSooner(before) {
		return false
	}
	daysWith := func(more string) *int {
		var file File
		if _, err := strictyaml.Decode("", slices.Concat(c.Source.Text, []byte(more)), &file); err != nil {
			return nil
		}
		return file.Recordings.KeepDays
	}
	stated, longer := daysWith(""), daysWith("0")
	return stated != nil && longer != nil && *stated != *longer
}

func (c *checker) setRecordings(at strictyaml.Place, r Recordings) error {
	if r.KeepDays != nil {
		if *r.KeepDays < 1 || *r.KeepDays > maxKeepDays {
			return at.At("keep_days").Errorf("must be from 1 to %d: leave it out to keep recordings until they are deleted", maxKeepDays)
		}
		c.KeepRecordings = time.Duration(*r.KeepDays) * 24 * time.Hour
	}
	if r.S3 == nil {
		return nil
	}
	at, s3 := at.At("s3"), r.S3
	endpoint, err := url.Parse(s3.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Hostname() == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return at.At("endpoint").Errorf("must be like https://s3.eu-west-1.amazonaws.com, with no bucket or key in it")
	}
	if strings.ContainsAny(s3.Bucket, "/: ") || len(s3.Bucket) < 3 {
		return at.At("bucket").Errorf("must be a bucket's bare name: a folder in it goes under prefix")
	}
	if (s3.SecretFile == "") == (s3.SecretEnv == "") {
		return at.Errorf("give secret_file or secret_env: exactly one of these")
	}
	secret, err := c.readSecret(at, s3.SecretFile, s3.SecretEnv)
	c.Bucket = &BucketTarget{
		Host: endpoint.Host, Secure: endpoint.Scheme == "https", Bucket: s3.Bucket, Region: s3.Region,
		Prefix: cmp.Or(strings.Trim(s3.Prefix, "/"), "recordings") + "/", AccessKey: s3.AccessKey, Secret: secret,
	}
	return err
}
