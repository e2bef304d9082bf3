package whip

import (
	"testing"

	"github.com/vokalo-live/vokalo/client"
)

func TestStatusHasTheWarningOfTheEpochOnAir(t *testing.T) {
	var s session
	for _, event := range []client.PublisherEvent{
		{Kind: client.PublisherConnected, Warning: "viewers that do not fit will be queued"},
		{Kind: client.PublisherLadderChanged},
	} {
		if s.handleEvent(event); s.getStatus().Warning != event.Warning {
			t.Errorf("the warning is %q after event %q, expected %q", s.getStatus().Warning, event.Kind, event.Warning)
		}
	}
}
