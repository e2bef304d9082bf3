package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// A compact publish token fits a camera's stream key field, which a JWT does not. It is the base64url of:
//
//	u8 version, u32 issue time, u32 expiry (Unix seconds), u32 bitrate (bit/s), 16 bytes of HMAC-SHA256
//
// The MAC also covers the stream name, which the token does not contain. See journal/stock-encoders.md.
const (
	compactVersion    = 2
	compactHeaderSize = 13
	compactMACSize    = 16
)

// PublishRight is what a publish token permits on its stream.
type PublishRight struct {
	IssuedAt, ExpiresAt time.Time // in whole seconds
	// Bitrate is the peak bit/s of the broadcast's highest rendition, and the limit of each. 0 means no limit.
	Bitrate uint64
}

// SignPublishJWT returns right as a JWT. It needs the keys of LoadSigningKeys.
func (k *Keys) SignPublishJWT(stream string, right PublishRight) (string, error) {
	return signClaims(k.tokenPrivate, ScopePublish, stream, claims{Bitrate: right.Bitrate, RegisteredClaims: jwt.RegisteredClaims{
		IssuedAt: jwt.NewNumericDate(right.IssuedAt), ExpiresAt: jwt.NewNumericDate(right.ExpiresAt),
	}})
}

// CanSignCompactToken reports whether k has the key for SignCompactToken.
func (k *Keys) CanSignCompactToken() bool { return k.compactKey != nil }

// SignCompactToken returns right as a publish token of 39 characters.
func (k *Keys) SignCompactToken(stream string, right PublishRight) (string, error) {
	if !k.CanSignCompactToken() {
		return "", fmt.Errorf("these keys cannot sign a compact token without %s/%s", roleBackend, compactKeyFile)
	}
	header := []byte{compactVersion}
	for _, field := range []uint64{uint64(right.IssuedAt.Unix()), uint64(right.ExpiresAt.Unix()), right.Bitrate} {
		if field > math.MaxUint32 {
			return "", fmt.Errorf("a token from %v to %v with bitrate %d is out of range: times must be from 1970 to 2105", right.IssuedAt, right.ExpiresAt, right.Bitrate)
		}
		header = binary.BigEndian.AppendUint32(header, uint32(field))
	}
	return base64.RawURLEncoding.EncodeToString(append(header, computeCompactMAC(k.compactKey, header, stream)...)), nil
}

func deriveCompactKey(secret []byte) []byte { return deriveKey(secret, "vokalo compact publish token") }

// readCompactKey derives the key that signs compact tokens. Until RemoveSharedKeys, that is the one which relays of an
// earlier release can verify.
func readCompactKey(rootDirectory string) ([]byte, error) {
	if hasSharedKeys(rootDirectory) {
		secrets, err := readPEMFile(getSharedSecretPath(rootDirectory), parseSecret)
		if err != nil {
			return nil, err
		}
		return deriveCompactKey(secrets[0]), nil
	}
	path := filepath.Join(rootDirectory, string(topology.RoleDirectory), grantPrivateFile)
	keys, err := readPEMFile(path, parsePrivateKey)
	if err != nil {
		return nil, err
	}
	return deriveCompactKey(keys[0].Seed()), nil
}

// writeCompactKey gives the backend the key of readCompactKey.
func writeCompactKey(rootDirectory string) error {
	key, err := readCompactKey(rootDirectory)
	directory := filepath.Join(rootDirectory, string(roleBackend))
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	return replaceFile(filepath.Join(directory, compactKeyFile), encodePEM("VOKALO COMPACT TOKEN KEY", key))
}

// loadCompactKey reads the backend's compact key, or else derives it. Both may be impossible.
func (k *Keys) loadCompactKey(rootDirectory string) error {
	keys, err := readOptionalPEMFile(filepath.Join(rootDirectory, string(roleBackend), compactKeyFile), parseSecret)
	if len(keys) > 0 {
		k.compactKey = keys[0]
	} else if err == nil {
		k.compactKey, err = readCompactKey(rootDirectory)
	}
	return ignoreAbsence(err)
}

// listCompactKeys returns the keys with which a node verifies compact tokens. A relay with its own keys has none.
func (k *Keys) listCompactKeys() (keys [][]byte) {
	for _, key := range k.grantPrivate {
		keys = append(keys, deriveCompactKey(key.Seed()))
	}
	if !k.trust.getTrust().HasRetiredStreamKeys {
		for _, secret := range k.sharedSecrets {
			keys = append(keys, deriveCompactKey(secret))
		}
	}
	return keys
}

func computeCompactMAC(key, header []byte, stream string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(slices.Concat(header, []byte(stream)))
	return mac.Sum(nil)[:compactMACSize]
}

// decodeCompactToken returns a nil header unless token has the compact format. It verifies nothing.
func decodeCompactToken(token string) (right PublishRight, header, mac []byte) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(token)
	if err != nil || len(data) != compactHeaderSize+compactMACSize || data[0] != compactVersion {
		return right, nil, nil
	}
	getField := func(index int) int64 { return int64(binary.BigEndian.Uint32(data[1+4*index:])) }
	right = PublishRight{IssuedAt: time.Unix(getField(0), 0), ExpiresAt: time.Unix(getField(1), 0), Bitrate: uint64(getField(2))}
	return right, data[:compactHeaderSize], data[compactHeaderSize:]
}

// ErrUnconfirmed is a relay's verdict on a compact token, whose key only the directory has; see ConfirmPublishToken.
var ErrUnconfirmed = errors.New("the directory has not confirmed the publish token")

// ConfirmPublishToken makes a relay accept token for stream, after the directory has.
func (k *Keys) ConfirmPublishToken(token, stream string) {
	k.confirmedTokens.add(token+" "+stream, struct{}{})
}

// VerifyPublishToken checks that token, in either format, permits publishing stream. Errors never contain the token.
func (k *Keys) VerifyPublishToken(token, stream string) (PublishRight, error) {
	return k.verifyPublishToken(token, stream, false)
}

// VerifyExpiredPublishToken is VerifyPublishToken for a token of which IsPublishTokenExpired is true, except for its expiry.
func (k *Keys) VerifyExpiredPublishToken(token, stream string) (PublishRight, error) {
	return k.verifyPublishToken(token, stream, IsPublishTokenExpired(token))
}

// IsPublishTokenExpired reports whether token states an expiry that has passed. It verifies nothing.
func IsPublishTokenExpired(token string) bool {
	expiresAt := PeekPublishRight(token).ExpiresAt
	return !expiresAt.IsZero() && time.Since(expiresAt) >= clockTolerance
}

func (k *Keys) verifyPublishToken(token, stream string, ignoresExpiry bool) (PublishRight, error) {
	right, header, mac := decodeCompactToken(token)
	if header == nil {
		option := jwt.WithExpirationRequired()
		if ignoresExpiry {
			option = jwt.WithTimeFunc(func() time.Time { return PeekPublishRight(token).ExpiresAt })
		}
		if _, err := k.verifyToken(token, ScopePublish, stream, option); err != nil {
			return right, err
		}
		return PeekPublishRight(token), nil
	}
	isSigner := func(key []byte) bool {
		return hmac.Equal(mac, computeCompactMAC(key, header, stream)) ||
			hmac.Equal(mac, computeCompactMAC(key, header, AnyStream))
	}
	_, isConfirmed := k.confirmedTokens.find(token + " " + stream)
	switch {
	case time.Since(right.ExpiresAt) >= clockTolerance && !ignoresExpiry:
		expiry := right.ExpiresAt.UTC().Format(time.RFC3339)
		return PublishRight{}, fmt.Errorf("invalid %s token: it expired at %s", ScopePublish, expiry)
	case k.IsInFuture(right.IssuedAt.Unix(), time.Now()):
		return PublishRight{}, fmt.Errorf("invalid %s token: %w", ScopePublish, ErrFutureIssueTime)
	case isConfirmed || slices.ContainsFunc(k.listCompactKeys(), isSigner):
		return right, nil
	case k.Role == topology.RoleRelay:
		return PublishRight{}, ErrUnconfirmed
	}
	return PublishRight{}, fmt.Errorf(
		"invalid %s token: it was not issued by this cluster for stream %q, or its key is retired", ScopePublish, stream)
}

// PeekPublishRight returns what token states, without verifying it. A malformed token states nothing.
func PeekPublishRight(token string) PublishRight {
	if !strings.Contains(token, ".") {
		right, _, _ := decodeCompactToken(token)
		return right
	}
	var c claims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &c); err != nil || c.IssuedAt == nil || c.ExpiresAt == nil {
		return PublishRight{}
	}
	return PublishRight{IssuedAt: c.IssuedAt.Time, ExpiresAt: c.ExpiresAt.Time, Bitrate: c.Bitrate}
}
