package encoder

import (
	"context"
	"fmt"
	"net/url"

	"github.com/vokalo-live/vokalo/internal/relay/whip"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// HandleWHIP is whip.Server.Publish. Beside the parameters of HandleRTMP it takes audio=opus, which keeps a relay that
// has ffmpeg from converting the audio to AAC.
func (a *Adapter) HandleWHIP(ctx context.Context, request whip.Request) error {
	in := input{
		protocol: "whip", stream: request.Stream, token: request.Token, rawQuery: request.RawQuery,
		source: request.Source, onEvent: request.OnEvent,
	}
	query, err := url.ParseQuery(request.RawQuery) // parseParameters refuses a malformed one
	switch {
	case err == nil && query.Has("audio"):
		if len(query["audio"]) > 1 || query.Get("audio") != "opus" {
			message := fmt.Sprintf("parameter audio is %.40q, expected opus", query["audio"][0])
			return &wire.Refusal{Code: wire.CodeBadRequest, Message: message}
		}
		query.Del("audio")
		in.rawQuery = query.Encode()
	case a.Ladders != nil && a.Ladders.Pool != nil:
		converting, stop := context.WithCancel(ctx)
		defer stop()
		in.source = a.Ladders.Pool.ConvertAudio(converting, in.source, a.Logger.With("stream", request.Stream))
	}
	if err := a.publishSource(ctx, in); err != nil {
		return convertToRefusal(err)
	}
	return nil
}
