package wiring

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func createRelayKeys(t *testing.T) *auth.Keys {
	root := t.TempDir()
	if err := auth.CreateKeys(root); err != nil {
		t.Fatal(err)
	}
	keys, err := auth.LoadRoleKeys(root, topology.RoleRelay)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func TestOnlyAdmittedClientsHaveASession(t *testing.T) {
	keys, now := createRelayKeys(t), time.Now()
	sign := func(kind auth.TicketKind) string {
		return keys.SignTicket(auth.Ticket{Kind: kind, NotBefore: now}, "shop")
	}
	broadcasterTicket := "grant." + keys.SignTicket(auth.Ticket{Kind: auth.TicketBroadcastResume, NotBefore: now}, "shop/ingest")
	for target, expected := range map[string]bool{
		"/v1/streams/shop/live?after=1&ticket=" + sign(auth.TicketResume): true,
		"/v1/streams/shop/ingest?ticket=" + broadcasterTicket:             true,
		"/v1/streams/other/ingest?ticket=" + broadcasterTicket:            false,
		"/v1/streams/shop/ingest?ticket=" + sign(auth.TicketResume):       false,
		"/v1/streams/shop/hls/" + sign(auth.TicketHLS) + "/0/live.m3u8":   true,
		"/v1/streams/shop/live?ticket=" + sign(auth.TicketQueue):          false,
		"/v1/streams/other/live?ticket=" + sign(auth.TicketResume):        false,
		"/v1/streams/shop/hls/forged/0/live.m3u8":                         false,
		"/v1/streams/shop/live":                                           false,
		"*":                                                               false,
	} {
		if hasSession(keys, target, now) != expected {
			t.Errorf("hasSession(%q) is %v", target, !expected)
		}
	}
}

func TestRelayWithoutTheTicketKeyRedirectsNoTicketFromItsResumePort(t *testing.T) {
	keys, now := createRelayKeys(t), time.Now()
	resumeTicket := keys.SignTicket(auth.Ticket{Kind: auth.TicketResume, NotBefore: now}, "shop")
	hlsTicket := keys.SignTicket(auth.Ticket{Kind: auth.TicketHLS, NotBefore: now}, "shop")
	broadcasterTicket := keys.SignTicket(auth.Ticket{Kind: auth.TicketBroadcastResume, NotBefore: now}, "shop/ingest")
	keys.SetTicketKeys(auth.TicketKeys{})
	for target, expected := range map[string]bool{
		"/v1/streams/shop/live?ticket=" + resumeTicket:              true,
		"/v1/streams/shop/ingest?ticket=grant." + broadcasterTicket: true,
		"/v1/streams/shop/hls/" + hlsTicket + "/0/live.m3u8":        true,
		"/v1/streams/shop/live":                                     false,
	} {
		if hasSession(keys, target, now) != expected {
			t.Errorf("hasSession(%q) is %v", target, !expected)
		}
	}
}

func TestTLSTicketKeysDependOnClusterAndPeriod(t *testing.T) {
	keys := createRelayKeys(t)
	current := keys.DeriveTLSTicketKeys(7)
	if !slices.Equal(current, keys.DeriveTLSTicketKeys(7)) || current[0] == keys.DeriveTLSTicketKeys(8)[0] || current[0] == createRelayKeys(t).DeriveTLSTicketKeys(7)[0] {
		t.Error("expected equal keys only for the same cluster and period")
	}
}
