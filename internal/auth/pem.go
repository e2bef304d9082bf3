package auth

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// readPEMFile returns the result of parse for each block of the file at path.
func readPEMFile[T any](path string, parse func(der []byte) (T, error)) (values []T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		values = append(values, value)
	}
	if values == nil {
		return nil, fmt.Errorf("%s contains no PEM block", path)
	}
	return values, nil
}

// readOptionalPEMFile is readPEMFile for a file that may be absent.
func readOptionalPEMFile[T any](path string, parse func(der []byte) (T, error)) ([]T, error) {
	values, err := readPEMFile(path, parse)
	return values, ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func hasFile(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// replaceFile never leaves a partial file at path.
func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func parseSecret(der []byte) ([]byte, error) { return der, nil }

func parsePublicKey(der []byte) (ed25519.PublicKey, error) {
	parsed, err := x509.ParsePKIXPublicKey(der)
	key, ok := parsed.(ed25519.PublicKey)
	if !ok {
		return nil, errors.Join(errors.New("expected an Ed25519 public key"), err)
	}
	return key, nil
}

func parsePrivateKey(der []byte) (ed25519.PrivateKey, error) {
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.Join(errors.New("expected an Ed25519 private key"), err)
	}
	return key, nil
}

func generateSecret() []byte {
	secret := make([]byte, ed25519.SeedSize)
	rand.Read(secret)
	return secret
}

func generateKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(generateSecret()) }

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// deriveKey returns a key for purpose, from which secret cannot be computed.
func deriveKey(secret []byte, purpose string) []byte {
	return requireBytes(hkdf.Key(sha256.New, secret, nil, purpose, sha256.Size))
}

// requireBytes panics on err: operations on freshly generated keys fail only by a programming error.
func requireBytes(data []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return data
}

func encodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

func encodeCertificate(der []byte) []byte { return encodePEM("CERTIFICATE", der) }

func encodePrivateKey(key ed25519.PrivateKey) []byte {
	return encodePEM("PRIVATE KEY", requireBytes(x509.MarshalPKCS8PrivateKey(key)))
}

func encodePublicKey(key ed25519.PrivateKey) []byte {
	return encodePEM("PUBLIC KEY", requireBytes(x509.MarshalPKIXPublicKey(key.Public())))
}
