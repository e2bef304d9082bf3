package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/vokalo-live/vokalo/internal/config"
)

const defaultRegion = "us-east-1"

// StoredObject is one item of a listing.
type StoredObject struct {
	Name       string
	Size       int64
	ETag       string
	ModifiedAt time.Time
}

// Bucket is what an Archive needs of object storage. Its methods do not retry.
type Bucket interface {
	// Put stores data atomically. The storage must refuse it unless it has checksum.
	Put(ctx context.Context, name string, data []byte, checksum [md5.Size]byte) error
	// Read returns size bytes from offset. The error is fs.ErrNotExist if there is no such object.
	Read(ctx context.Context, name string, offset int64, size int) ([]byte, error)
	// List yields the objects whose names start with prefix.
	List(ctx context.Context, prefix string) iter.Seq2[StoredObject, error]
	// Remove deletes every version of an object, if it exists.
	Remove(ctx context.Context, name string) error
}

// s3Bucket implements Bucket.
type s3Bucket struct {
	core minio.Core
	name string
}

// NewBucket returns a client of the storage that settings names. It contacts no other host, for credentials or else.
func NewBucket(settings config.Archive, link Link) (Bucket, error) {
	endpoint, err := url.Parse(settings.Endpoint)
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.DialContext = link.newDialer()
	transport.MaxIdleConnsPerHost = maxReadCount
	transport.IdleConnTimeout = stallTimeout / 2
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(settings.AccessKeyID, settings.SecretAccessKey, ""),
		Secure: isSecure, Region: cmp.Or(settings.Region, defaultRegion), Transport: transport, MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	return &s3Bucket{core: *core, name: settings.Bucket}, nil
}

func (b *s3Bucket) Put(ctx context.Context, name string, data []byte, checksum [md5.Size]byte) error {
	// The signature covers Content-MD5, so a second hash of the payload would add nothing.
	options := minio.PutObjectOptions{DisableContentSha256: true, ContentType: "application/octet-stream"}
	contentMD5 := base64.StdEncoding.EncodeToString(checksum[:])
	_, err := b.core.PutObject(ctx, b.name, name, bytes.NewReader(data), int64(len(data)), contentMD5, "", options)
	return wrapError("upload", name, err)
}

func (b *s3Bucket) Read(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	if size == 0 {
		return []byte{}, nil
	}
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(size)-1); err != nil {
		return nil, err
	}
	body, _, _, err := b.core.GetObject(ctx, b.name, name, options)
	if err != nil {
		return nil, wrapError("read", name, err)
	}
	defer body.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(body, data)
	return data, wrapError("read", name, err)
}

func (b *s3Bucket) List(ctx context.Context, prefix string) iter.Seq2[StoredObject, error] {
	return func(yield func(StoredObject, error) bool) {
		options := minio.ListObjectsOptions{Prefix: prefix, Recursive: true}
		for info := range b.core.ListObjectsIter(ctx, b.name, options) {
			object := StoredObject{Name: info.Key, Size: info.Size, ETag: info.ETag, ModifiedAt: info.LastModified}
			if !yield(object, wrapError("list", prefix, info.Err)) || info.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // the library then ends a listing as if it were complete
			yield(StoredObject{}, ctx.Err())
		}
	}
}

func (b *s3Bucket) Remove(ctx context.Context, name string) error {
	versions, err := b.listVersions(ctx, name)
	for _, version := range versions {
		err = errors.Join(err, b.core.RemoveObject(ctx, b.name, name, minio.RemoveObjectOptions{VersionID: version}))
	}
	return wrapError("remove", name, err)
}

// listVersions returns one empty ID in a bucket without versions. In others, a deletion without an ID keeps the bytes.
func (b *s3Bucket) listVersions(ctx context.Context, name string) (versions []string, err error) {
	versioning, err := b.core.GetBucketVersioning(ctx, b.name)
	if err == nil && versioning.Status == "" || minio.ToErrorResponse(err).Code == minio.NotImplemented {
		return []string{""}, nil
	} else if err != nil {
		return nil, err
	}
	options := minio.ListObjectsOptions{Prefix: name, Recursive: true, WithVersions: true}
	for info := range b.core.ListObjectsIter(ctx, b.name, options) {
		if info.Err != nil {
			return nil, info.Err
		} else if info.Key == name {
			versions = append(versions, info.VersionID)
		}
	}
	return versions, ctx.Err()
}

func wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	} else if requestErr, isRequestErr := errors.AsType[*url.Error](err); isRequestErr {
		err = requestErr.Err // its URL repeats name
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}
