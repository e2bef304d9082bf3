package config

import "testing"

func TestResumeEndpoint(t *testing.T) {
	files := TLS{CertificateFile: "c", KeyFile: "k"}
	for _, test := range []struct {
		relay                        Relay
		expectedURL, expectedAddress string
	}{
		{Relay{PublicURL: "https://e", PublicListen: ":443", TLS: files}, "https://e:1443", ":1443"},
		{Relay{PublicURL: "https://[::1]", PublicListen: "10.0.0.1:8443", TLS: files}, "https://[::1]:1443", "10.0.0.1:9443"},
		{Relay{PublicURL: "https://e:65000", PublicListen: ":65000", TLS: files}, "https://e:64000", ":64000"},
		{Relay{PublicURL: "https://e", PublicListen: ":443", TLS: files, ResumeListen: ":2053"}, "https://e:2053", ":2053"},
		{Relay{PublicURL: "https://e", PublicListen: ":443", TLS: files, ResumeURL: "https://e:2053"}, "https://e:2053", ":2053"},
		{Relay{PublicURL: "https://e", PublicListen: "10.0.0.1:443", TLS: files, ResumeURL: "https://r", ResumeListen: "10.0.0.2:443"}, "https://r", "10.0.0.2:443"},
		{Relay{PublicURL: "https://e", PublicListen: ":443", TLS: files, ResumeURL: "https://e"}, "", ""},
		{Relay{PublicURL: "https://behind-a-proxy", PublicListen: ":8080"}, "", ""},
	} {
		if url, address := test.relay.GetResumeEndpoint(); url != test.expectedURL || address != test.expectedAddress {
			t.Errorf("%+v has resume URL %q and address %q", test.relay, url, address)
		}
	}
}
