package publishing

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestSellerWithThreeSilentEntriesGoesOnAirAtItsBackupInTime(t *testing.T) {
	f := newFixture(t, 1)
	config := f.config
	config.Entries = []string{"http://a", "http://b", "http://c"}
	config.Discovered = func() []string { return []string{"http://backup"} }
	f.open, f.Machine = nil, NewMachine(config, f, f)
	f.Advance(0)
	if f.advanceBy(1300 * time.Millisecond); !slices.Contains(f.log, "open backup") {
		t.Fatalf("the calls of the first 1.3 s are %q, expected an attempt at the backup", f.log)
	}
	f.respond("backup", http.StatusOK, wire.IngestGrant{Epoch: 7, Grant: "grant"})
	f.sendRecord("backup", wire.IngestSession{Ticket: "resume"})
	if !slices.Contains(f.log, "connect backup open") {
		t.Errorf("the calls are %q, expected a connection to the backup without a further wait", f.log)
	}
}
