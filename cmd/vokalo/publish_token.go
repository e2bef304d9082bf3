package main

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/internal/topology"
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

// signToken returns a compact publish token, or a JWT if the flags ask for one or keyDirectory has no relay keys.
func (f *publishTokenFlags) signToken(keyDirectory string, stream string, now time.Time, lifetime time.Duration) (string, error) {
	right := auth.PublishRight{IssuedAt: now, ExpiresAt: now.Add(lifetime)}
	switch bitrates, err := encoder.ParseBitrates(f.bitrate); {
	case err != nil:
		return "", err
	case len(bitrates) > 1:
		return "", fmt.Errorf("--bitrate is %q, expected one value: that of the highest rendition", f.bitrate)
	case len(bitrates) == 1:
		right.Bitrate = bitrates[0]
	}
	relayKeys, err := auth.LoadRoleKeys(keyDirectory, topology.RoleRelay)
	if f.isJWT || errors.Is(err, fs.ErrNotExist) {
		signingKeys, err := auth.LoadSigningKeys(keyDirectory)
		if err != nil {
			return "", err
		}
		return signingKeys.SignPublishJWT(stream, right)
	} else if err != nil {
		return "", err
	}
	return relayKeys.SignCompactToken(stream, right)
}
