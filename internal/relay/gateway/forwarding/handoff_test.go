package forwarding

import (
	"bytes"
	"testing"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestEverySecondHandoffNamesTheEntryPort(t *testing.T) {
	shard := newAdmittedShard(1)
	options, session := &shard.gateway.options, shard.sessions[0]
	options.Keys, options.Capacity = createRelayKeys(t), capacityWithoutFallbacks{}
	options.GetEntryURL = func(string) string { return "https://relay:443" }
	for index, expected := range []string{"https://relay:1443", "https://relay:443", "https://relay:1443"} {
		session.requestHandoff(testStart, wire.Handoff{URL: "https://relay:1443", Reason: wire.HandoffDrain})
		if records := session.Poll(testStart, nil).Records; !bytes.Contains(records, []byte(expected)) {
			t.Errorf("handoff %d has the records %q, expected the URL %s", index, records, expected)
		}
	}
}
