package edge

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestOnlyPublicPolicyAdmitsWithoutToken(t *testing.T) {
	root := t.TempDir()
	if err := auth.CreateKeys(root); err != nil {
		t.Fatal(err)
	}
	keys, err := auth.LoadSigningKeys(root)
	if err != nil {
		t.Fatal(err)
	}
	token, _ := keys.SignToken(auth.ScopePlay, "shop", time.Now(), time.Hour)
	for playback, expectedCode := range map[topology.Playback]string{
		topology.PlaybackPublic: "", topology.PlaybackToken: wire.CodeUnauthorized, "": wire.CodeUnavailable, "of a later release": wire.CodeUnavailable,
	} {
		e, code := &Core{Options: Options{Keys: keys, GetPlayback: func() topology.Playback { return playback }}}, ""
		if err := e.checkToken("", "shop"); err != nil {
			code = refuseAccess(err).Refusal.Code
		}
		if err := e.checkToken(token, "shop"); code != expectedCode || err != nil {
			t.Errorf("policy %q: code %q without a token, expected %q; error %v with one", playback, code, expectedCode, err)
		}
	}
}
