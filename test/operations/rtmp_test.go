package operations

import (
	"context"
	"net/url"
	"testing"

	"github.com/bluenviron/gortmplib"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func (c *securedCluster) testRTMPKeys(t *testing.T) {
	startPublishing := func(name, token string) error {
		ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
		defer cancel()
		address := c.ListAddresses(scenario.TierCentral, cluster.GetRTMPAddress)[0]
		encoder := gortmplib.Client{URL: &url.URL{Scheme: "rtmp", Host: address, Path: "/live", Fragment: name + "?token=" + token}, Publish: true}
		err := encoder.Initialize(ctx)
		if err == nil {
			encoder.Close()
		}
		return err
	}
	for name, token := range c.listBadTokens(t, auth.ScopePublish, "camera") {
		if startPublishing("camera", token) == nil {
			t.Errorf("%s token was accepted", name)
		}
	}
	if startPublishing("<b>\n", c.signValidToken(t, auth.ScopePublish, auth.AnyStream)) == nil {
		t.Error("a stream name with markup was accepted")
	}
	requireNoError(t, startPublishing("camera", c.signValidToken(t, auth.ScopePublish, "camera")))
}
