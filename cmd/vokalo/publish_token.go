package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
)

// publishTokenFlags are the flags of `vokalo token` that apply to publish tokens only.
type publishTokenFlags struct {
	bitrate string
	isJWT   bool
}

func (f *publishTokenFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.bitrate, "bitrate", "", "publish: peak bit/s of the highest rendition with its audio, such as 3M; no rendition may exceed it")
	command.Flags().BoolVar(&f.isJWT, "jwt", false, "publish: print a JWT instead of a compact token")
}

// signToken returns a compact publish token, or a JWT if the flags ask for one or keys cannot sign a compact one.
func (f *publishTokenFlags) signToken(keys *auth.Keys, stream string, now time.Time, lifetime time.Duration) (string, error) {
	right := auth.PublishRight{IssuedAt: now, ExpiresAt: now.Add(lifetime)}
	switch bitrates, err := encoder.ParseBitrates(f.bitrate); {
	case err != nil:
		return "", err
	case len(bitrates) > 1:
		return "", fmt.Errorf("--bitrate is %q, expected one value: that of the highest rendition", f.bitrate)
	case len(bitrates) == 1:
		right.Bitrate = bitrates[0]
	}
	if f.isJWT || !keys.CanSignCompactToken() {
		return keys.SignPublishJWT(stream, right)
	}
	return keys.SignCompactToken(stream, right)
}
