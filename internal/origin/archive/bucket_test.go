package archive_test

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/origin/archive"
	"github.com/vokalo-live/vokalo/internal/origin/archive/archivetest"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

var requireNoError = testutil.RequireNoError

func listObjects(ctx context.Context, bucket archive.Bucket, prefix string) (listed []archive.StoredObject, err error) {
	for object, err := range bucket.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		listed = append(listed, object)
	}
	return listed, nil
}

// checkContract checks what the archive assumes of bucket.
func checkContract(t *testing.T, bucket archive.Bucket) {
	const name = "cluster/shard-0/shop/0000000001/00000000-object"
	ctx, data := t.Context(), []byte(strings.Repeat("0123456789", 1<<20))
	if err := bucket.Put(ctx, name, data, md5.Sum(data[1:])); err == nil {
		t.Error("an upload with another checksum succeeded")
	}
	if _, err := bucket.Read(ctx, name, 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the read of a refused object gave %v, expected fs.ErrNotExist", err)
	}
	for _, added := range []string{name, name, "cluster/shard-0/shop2/0000000001/00000000-object"} {
		requireNoError(t, bucket.Put(ctx, added, data, md5.Sum(data)))
	}
	for _, prefix := range []string{name, "cluster/shard-0/shop/", "cluster/shard-0/shop/0000000001/00000000-"} {
		listed, err := listObjects(ctx, bucket, prefix)
		isListed := len(listed) == 1 && listed[0].Name == name && listed[0].Size == int64(len(data))
		if !isListed || listed[0].ETag != fmt.Sprintf("%x", md5.Sum(data)) || listed[0].ModifiedAt.IsZero() {
			t.Errorf("the listing of %q is %+v and %v, expected the object with its size, MD5 and time",
				prefix, listed, err)
		}
	}
	if part, err := bucket.Read(ctx, name, 9_000_003, 4); string(part) != "3456" {
		t.Errorf("the read of a range gave %q and %v, expected 3456", part, err)
	}
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := listObjects(cancelled, bucket, ""); err == nil {
		t.Error("a cancelled listing passed for a complete one")
	}
	for range 2 {
		requireNoError(t, bucket.Remove(ctx, name))
	}
	if listed, err := listObjects(ctx, bucket, "cluster/"); len(listed) != 1 {
		t.Errorf("after the removal the listing is %+v and %v, expected only the other stream's object", listed, err)
	}
}

func TestMemoryMeetsTheContract(t *testing.T) { checkContract(t, &archivetest.Memory{}) }

func TestSeaweedFSMeetsTheContract(t *testing.T) {
	if _, err := exec.LookPath(archivetest.Program); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	server, err := archivetest.StartServer(t.TempDir())
	requireNoError(t, err)
	t.Cleanup(server.Stop)
	bucket, err := archive.NewBucket(server.Settings, archive.Link{})
	requireNoError(t, err)
	checkContract(t, bucket)

	t.Run("with versions", func(t *testing.T) {
		requireNoError(t, server.Client.EnableVersioning(t.Context(), server.Settings.Bucket))
		checkContract(t, bucket)
		options := minio.ListObjectsOptions{Prefix: "cluster/shard-0/shop/", Recursive: true, WithVersions: true}
		for version := range server.Client.ListObjectsIter(t.Context(), server.Settings.Bucket, options) {
			if !strings.HasSuffix(version.Key, "/") { // SeaweedFS lists empty directories
				t.Errorf("version %q of %q is left, error %v", version.VersionID, version.Key, version.Err)
			}
		}
	})
	t.Run("with wrong settings", func(t *testing.T) {
		otherSecret, otherBucket := server.Settings, server.Settings
		otherSecret.SecretAccessKey, otherBucket.Bucket = "other-secret", "other-bucket"
		for _, settings := range []config.Archive{otherSecret, otherBucket} {
			refused, err := archive.NewBucket(settings, archive.Link{})
			requireNoError(t, err)
			if _, err := listObjects(t.Context(), refused, ""); err == nil {
				t.Errorf("the listing of %s succeeded", settings.Bucket)
			}
			if _, err := refused.Read(t.Context(), "object", 0, 1); err == nil || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("the read of %s gave %v, expected an error that does not pass for a lost object",
					settings.Bucket, err)
			}
		}
	})
}
