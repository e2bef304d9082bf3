package config

import (
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	defaultLocalRetention = time.Hour
	minLocalRetention     = time.Second
)

// GetLocalRetention returns LocalRetention or its default. retention is Origin.Retention.
func (a Archive) GetLocalRetention(retention time.Duration) time.Duration {
	switch {
	case a.LocalRetention != 0:
		return a.LocalRetention
	case retention != 0:
		return min(defaultLocalRetention, retention/2)
	}
	return defaultLocalRetention
}

func (v *validator) checkArchive(origin Origin) {
	archive := origin.Archive
	if archive == (Archive{}) {
		return
	}
	if v.checkPresent("origin.archive.bucket", archive.Bucket) {
		err := s3utils.CheckValidBucketName(archive.Bucket)
		v.require(err == nil, "origin.archive.bucket", "%q is not a bucket's name: %v", archive.Bucket, err)
	}
	if v.checkPresent("origin.archive.endpoint", archive.Endpoint) {
		parsed := parseHTTPURL(archive.Endpoint)
		isHostOnly := parsed != nil && parsed.User == nil && len(parsed.Path) <= 1 && parsed.RawQuery == ""
		v.require(isHostOnly, "origin.archive.endpoint",
			"expected an http or https URL without a user, path or query, such as https://s3.eu-west-1.amazonaws.com")
	}
	v.checkPresent("origin.archive.access_key_id", archive.AccessKeyID)
	v.checkPresent("origin.archive.secret_access_key", archive.SecretAccessKey)
	const key = "origin.archive.local_retention"
	local := archive.GetLocalRetention(origin.Retention)
	v.require(local >= minLocalRetention, key, "expected at least %v, got %v", minLocalRetention, local)
	v.require(origin.Retention <= 0 || local <= origin.Retention, key,
		"expected at most origin.retention, %v, got %v", origin.Retention, local)
}
