package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func newPublishRight(lifetime time.Duration) PublishRight {
	now := time.Unix(time.Now().Unix(), 0)
	return PublishRight{IssuedAt: now.Add(-time.Hour), ExpiresAt: now.Add(lifetime), Bitrate: 2_500_000}
}

func TestPublishTokenFormatsGiveTheSameRight(t *testing.T) {
	keys, _ := createKeyring(t)
	foreign, _ := createKeyring(t)
	for format, sign := range map[string]func(string, PublishRight) (string, error){"JWT": keys.admin.SignPublishJWT, "compact": keys.admin.SignCompactToken} {
		for _, test := range []struct {
			stream   string
			lifetime time.Duration
			verifier *Keys
			isValid  bool
		}{
			{"shop", time.Hour, keys.directory, true}, {AnyStream, time.Hour, keys.directory, true}, {"shop", -clockTolerance / 2, keys.directory, true},
			{"sho", time.Hour, keys.directory, false}, {"shop", -2 * clockTolerance, keys.directory, false}, {"shop", time.Hour, foreign.directory, false},
		} {
			expected := newPublishRight(test.lifetime)
			token, err := sign(test.stream, expected)
			requireNoError(t, err)
			actual, err := test.verifier.VerifyPublishToken(token, "shop")
			if (err == nil) != test.isValid || test.isValid && actual != expected || PeekPublishRight(token) != expected {
				t.Errorf("%s token for %q with lifetime %v: got %+v and error %v", format, test.stream, test.lifetime, actual, err)
			}
		}
	}
}

func TestCompactTokenIsShortAndPermitsNothingElse(t *testing.T) {
	keys, _ := createKeyring(t)
	stream := strings.Repeat("s", 82)
	token, err := keys.admin.SignCompactToken(stream, newPublishRight(time.Hour))
	requireNoError(t, err)
	if length := len(stream + "?token=" + token); length > 128 {
		t.Errorf("the stream key has %d characters, limit 128", length)
	}
	for index := range len(token) {
		changed := []byte(token)
		changed[index] ^= 1
		if _, err := keys.directory.VerifyPublishToken(string(changed), stream); err == nil {
			t.Errorf("a change at index %d was accepted", index)
		}
	}
	for _, scope := range []Scope{ScopePlay, ScopeAdmin} {
		if _, err := keys.relay.VerifyToken(token, scope, stream); err == nil {
			t.Errorf("it was accepted for scope %s", scope)
		}
	}
	if _, err := keys.admin.SignCompactToken(stream, newPublishRight(200*365*24*time.Hour)); err == nil {
		t.Error("an expiry beyond 32 bits was accepted")
	}
}

func TestCompactTokenLastsUntilItsKeyIsRetired(t *testing.T) {
	keys, root := createKeyring(t)
	token, err := keys.admin.SignCompactToken("shop", newPublishRight(time.Hour))
	requireNoError(t, err)
	for _, step := range RotationSteps {
		requireNoError(t, RotateKeys(root, step))
		if _, err := loadKeyring(t, root).directory.VerifyPublishToken(token, "shop"); (err == nil) != (step != StepRetire) {
			t.Errorf("after step %s the error is %v", step, err)
		}
	}
}

func TestBackendAloneSignsCompactTokensAtEveryRotationStep(t *testing.T) {
	_, root := createKeyring(t)
	for _, step := range RotationSteps {
		requireNoError(t, RotateKeys(root, step))
		backendRoot := t.TempDir()
		requireNoError(t, os.CopyFS(filepath.Join(backendRoot, "backend"), os.DirFS(filepath.Join(root, "backend"))))
		backend, err := LoadSigningKeys(backendRoot)
		requireNoError(t, err)
		token, err := backend.SignCompactToken("shop", newPublishRight(time.Hour))
		requireNoError(t, err)
		_, err = loadKeyring(t, root).directory.VerifyPublishToken(token, "shop")
		requireNoError(t, err)
	}
	requireNoError(t, os.RemoveAll(filepath.Join(root, "backend")))
	if keys, err := LoadSigningKeys(root); err != nil || !keys.CanSignCompactToken() {
		t.Errorf("keys without a backend directory cannot sign a compact token (error %v)", err)
	}
}

func FuzzPublishToken(f *testing.F) {
	keys, _ := createKeyring(f)
	foreign, _ := createKeyring(f)
	token, err := foreign.admin.SignCompactToken("shop", newPublishRight(time.Hour))
	requireNoError(f, err)
	f.Add(token)
	f.Fuzz(func(t *testing.T, text string) {
		PeekPublishRight(text)
		if _, err := keys.directory.VerifyPublishToken(text, "shop"); err == nil {
			t.Errorf("accepted %q", text)
		}
	})
}
