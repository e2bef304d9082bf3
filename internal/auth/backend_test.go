package auth

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// checkBackendKey signs for every scope with only the backend's key, as a JWT library would.
func checkBackendKey(t *testing.T, root string) {
	t.Helper()
	copyRoot := t.TempDir()
	requireNoError(t, os.CopyFS(filepath.Join(copyRoot, "backend"), os.DirFS(filepath.Join(root, "backend"))))
	backend, err := LoadSigningKeys(copyRoot)
	requireNoError(t, err)
	nodes, now := loadKeyring(t, root), time.Now()
	for _, scope := range []Scope{ScopePublish, ScopePlay, ScopeReplay, ScopeAdmin} {
		token, err := signClaims(backend.tokenPrivate, scope, AnyStream, claims{RegisteredClaims: jwt.RegisteredClaims{
			IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(time.Hour)),
		}})
		requireNoError(t, err)
		for _, verifier := range []*Keys{nodes.relay, nodes.directory} {
			if _, err := verifier.VerifyToken(token, scope, ""); (err == nil) == (scope == ScopeAdmin) {
				t.Errorf("the backend's %s token at a %s: error %v", scope, verifier.Role, err)
			}
		}
	}
}

func createFirstReleaseKeys(t *testing.T) string {
	_, root := createKeyring(t)
	requireNoError(t, os.RemoveAll(filepath.Join(root, "backend")))
	for _, role := range certifiedRoles {
		requireNoError(t, os.Remove(filepath.Join(root, string(role), backendPublicFile)))
	}
	return root
}

func TestBackendKeySignsNoAdminToken(t *testing.T) {
	_, root := createKeyring(t)
	checkBackendKey(t, root)
	if AddBackendKey(root) == nil {
		t.Error("an existing backend key was replaced")
	}
}

func TestFirstReleaseKeysGainBackendKey(t *testing.T) {
	root := createFirstReleaseKeys(t)
	before := loadKeyring(t, root)
	requireNoError(t, AddBackendKey(root))
	checkBackendKey(t, root)
	for _, err := range verifyCredentials(t, before, loadKeyring(t, root)) {
		requireNoError(t, err)
	}

	root = createFirstReleaseKeys(t)
	for _, step := range RotationSteps {
		requireNoError(t, RotateKeys(root, step))
		loadKeyring(t, root)
	}
	checkBackendKey(t, root)
}
