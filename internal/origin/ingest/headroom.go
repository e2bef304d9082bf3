package ingest

import (
	"fmt"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// checkHeadroom returns why the relays cannot carry next in place of the broadcast that is on air, or "".
//
// The viewers' limit does not apply to an interrupted broadcast. A refusal would then leave every viewer without
// video, whereas each relay can keep as many as fit.
func checkHeadroom(current wire.Status, next *segment.Broadcast, headroom auth.Headroom) string {
	const advice = "declare less, or end the earlier broadcast first"
	previous := &current.Broadcast
	if limit := previous.SumBitrates() + previous.SumBitrates()*headroom.FanOutPercent/100; headroom.FanOutPercent != 0 && next.SumBitrates() > limit {
		return fmt.Sprintf("the bitrates sum to %d bit/s, and the relays can distribute at most %d bit/s to this stream's audience; %s", next.SumBitrates(), limit, advice)
	}
	if headroom.ViewerBitrate == 0 || current.State != wire.StateLive {
		return ""
	}
	highest := next.Renditions[len(next.Renditions)-1]
	for index, rendition := range previous.Renditions {
		// A viewer follows its rendition's name. If that is gone, or it gave none, it gets the highest.
		successor := highest
		if match := next.FindRendition(rendition.Name); match >= 0 && index < len(previous.Renditions)-1 {
			successor = next.Renditions[match]
		}
		if limit := rendition.Bitrate + headroom.ViewerBitrate; successor.Bitrate > limit {
			return fmt.Sprintf("rendition %q has %d bit/s, and the relays can carry at most %d bit/s to the viewers of %q; %s",
				successor.Name, successor.Bitrate, limit, rendition.Name, advice)
		}
	}
	return ""
}
