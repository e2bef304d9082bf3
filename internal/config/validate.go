package config

import (
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	maxWebhookCount        = 16
	minWebhookSecretLength = 16
	sampleSecret           = "replace-with-a-random-secret" // of deploy/vokalo.yaml
	maxLinkMbps            = 10_000_000
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

type problem struct{ key, cause string }

// validator collects problems, so that one run reports all of them.
type validator struct{ problems []problem }

func (v *validator) require(isValid bool, key, format string, arguments ...any) bool {
	if !isValid {
		v.problems = append(v.problems, problem{key, fmt.Sprintf(format, arguments...)})
	}
	return isValid
}

func (v *validator) checkPresent(key, value string) bool {
	return v.require(value != "", key, "required key is missing")
}

func (v *validator) checkChoice(key, value string, choices ...string) {
	v.require(slices.Contains(choices, value), key, "expected one of %q, got %q", choices, value)
}

func (v *validator) checkName(key, value string) {
	err := ValidateName(value)
	v.require(err == nil, key, "%v", err)
}

// ValidateName checks a node's ID or region.
func ValidateName(value string) error {
	if !namePattern.MatchString(value) {
		return fmt.Errorf("expected 1 to 128 letters, digits, '-', '_' and '.', got %q", value)
	}
	return nil
}

// checkListener accepts an empty address, and an empty host for all addresses.
func (v *validator) checkListener(key, address string) bool {
	_, port, _ := net.SplitHostPort(address)
	_, err := strconv.ParseUint(port, 10, 16)
	return v.require(address == "" || err == nil, key, "expected host:port, got %q", address)
}

func (v *validator) checkPeerAddress(key, address string) bool {
	if !v.checkPresent(key, address) || !v.checkListener(key, address) {
		return false
	}
	host, port, _ := net.SplitHostPort(address)
	return v.require(host != "" && port != "0" && !net.ParseIP(host).IsUnspecified(), key, "expected a host:port that other nodes can dial, got %q", address)
}

func (v *validator) checkTLS(key string, files TLS) {
	v.require((files.CertificateFile == "") == (files.KeyFile == ""), key, "set both certificate_file and key_file, or neither")
	hasSecond := files.SecondCertificateFile != ""
	v.require(hasSecond == (files.SecondKeyFile != ""), key, "set both second_certificate_file and second_key_file, or neither")
	v.require(!hasSecond || files.CertificateFile != "", key, "second_certificate_file needs certificate_file")
}

func (v *validator) checkLink(n *Node) {
	v.require(n.EgressMbps > 0 && n.EgressMbps <= maxLinkMbps, "egress_mbps", "expected the link rate, above 0 and up to %d, got %v", maxLinkMbps, n.EgressMbps)
	v.require(n.IngressMbps >= 0 && n.IngressMbps <= maxLinkMbps, "ingress_mbps", "expected 0 to %d, got %v", maxLinkMbps, n.IngressMbps)
}

func (v *validator) checkOptionalHall(key, hall string) {
	if hall != "" {
		v.checkChoice(key, hall, topology.Halls[:]...)
	}
}

// parseHTTPURL returns nil unless text is an absolute http or https URL.
func parseHTTPURL(text string) *url.URL {
	if parsed, err := url.Parse(text); err == nil && defaultPorts[parsed.Scheme] != "" && parsed.Hostname() != "" {
		return parsed
	}
	return nil
}

func (n *Node) validate(role topology.Role) []problem {
	v := new(validator)
	v.require(n.Version == Version, "version", "expected %d, got %d", Version, n.Version)
	if v.checkPresent("id", n.ID) {
		v.checkName("id", n.ID)
	}
	if v.checkPeerAddress("advertise", n.Advertise) {
		v.checkListener("listen", n.Listen)
	}
	v.checkListener("monitor_listen", n.MonitorListen)
	v.checkChoice("log_level", n.LogLevel, "debug", "info", "warn", "error")
	v.checkChoice("log_format", n.LogFormat, "text", "json")
	if v.require(slices.Contains([]int{1, 3, 5, 7}, len(n.Replicas)), "replicas", "expected 1, 3, 5 or 7 addresses, got %d", len(n.Replicas)) {
		for index, address := range n.Replicas {
			v.checkPeerAddress("replicas", address)
			v.require(slices.Index(n.Replicas, address) == index, "replicas", "%q is listed twice", address)
		}
	}
	switch role {
	case topology.RoleRelay:
		v.checkLink(n)
		v.checkRelay(n.Relay)
		v.checkOptionalHall("relay.hall", n.Relay.Hall)
		isCentral := n.Relay.Tier == topology.TierCentral
		v.require(isCentral || n.Relay.Hall == "", "relay.hall", "needs tier central, got tier %q", n.Relay.Tier)
		siteMbps := n.Relay.SiteMbps
		v.require(isCentral || siteMbps == 0, "relay.site_mbps", "needs tier central, got tier %q", n.Relay.Tier)
		isSiteRateValid := siteMbps >= 0 && siteMbps <= maxLinkMbps
		v.require(isSiteRateValid, "relay.site_mbps", "expected 0 to %d, got %v", maxLinkMbps, siteMbps)
	case topology.RoleOrigin:
		v.checkLink(n)
		v.checkChoice("origin.hall", n.Origin.Hall, topology.Halls[:]...)
		v.require(n.Origin.Shard >= 0 && n.Origin.Shard < topology.MaxShardCount, "origin.shard", "expected 0 to %d, got %d", topology.MaxShardCount-1, n.Origin.Shard)
		v.require(n.Origin.Retention >= 0, "origin.retention", "expected a positive duration, or 0 to keep everything, got %v", n.Origin.Retention)
		v.checkArchive(n.Origin)
	case topology.RoleDirectory:
		v.require(n.Advertise == "" || slices.Contains(n.Replicas, n.Advertise), "advertise", "expected one of replicas %q, got %q", n.Replicas, n.Advertise)
		v.checkDirectory(n.Directory)
		v.checkOptionalHall("directory.hall", n.Directory.Hall)
	}
	return v.problems
}

func (v *validator) checkRelay(relay Relay) {
	v.checkChoice("relay.tier", string(relay.Tier), string(topology.TierCentral), string(topology.TierCloud), string(topology.TierEdge))
	if v.checkPresent("relay.public_url", relay.PublicURL) {
		parsed := parseHTTPURL(relay.PublicURL)
		if v.require(parsed != nil && relay.PublicURL == parsed.Scheme+"://"+parsed.Host, "relay.public_url", "expected http://HOST[:PORT] or https://HOST[:PORT], got %q", relay.PublicURL) {
			v.require(relay.TLS.CertificateFile == "" || parsed.Scheme == "https", "relay.public_url", "expected https, because relay.tls is set")
		}
	}
	if relay.ResumeURL != "" {
		scheme, _, _ := strings.Cut(relay.PublicURL, "://")
		parsed := parseHTTPURL(relay.ResumeURL)
		v.require(parsed != nil && relay.ResumeURL == scheme+"://"+parsed.Host, "relay.resume_url", "expected HOST[:PORT] with the scheme of relay.public_url, got %q", relay.ResumeURL)
	}
	v.checkListener("relay.public_listen", relay.PublicListen)
	v.checkListener("relay.resume_listen", relay.ResumeListen)
	v.checkListener("relay.rtmp_listen", relay.RTMPListen)
	v.checkListener("relay.rtmps_listen", relay.RTMPSListen)
	v.checkTLS("relay.tls", relay.TLS)
	v.require(relay.RTMPSListen == "" || relay.TLS.CertificateFile != "", "relay.rtmps_listen", "needs relay.tls")
	v.require(relay.Tier != topology.TierCloud || relay.RTMPListen+relay.RTMPSListen == "", "relay.rtmp_listen",
		"a cloud relay cannot take RTMP or RTMPS, because stock encoders cannot be handed off")
	v.checkListener("relay.srt_listen", relay.SRTListen)
	v.require(relay.Tier != topology.TierCloud || relay.SRTListen == "", "relay.srt_listen",
		"a cloud relay cannot take SRT, because stock encoders cannot be handed off")
	v.checkListener("relay.whip_listen", relay.WHIPListen)
	v.require(relay.Tier != topology.TierCloud || relay.WHIPListen == "", "relay.whip_listen",
		"a cloud relay cannot take WHIP, because stock encoders cannot be handed off")
	v.require(len(relay.WHIPHosts) == 0 || relay.WHIPListen != "", "relay.whip_hosts", "needs relay.whip_listen")
	passphraseSize := len(relay.SRTPassphrase)
	v.require(passphraseSize == 0 || passphraseSize >= 10 && passphraseSize <= 79, "relay.srt_passphrase",
		"expected 10 to 79 bytes, got %d", passphraseSize)
	v.require(relay.TranscodeCores >= 0, "relay.transcode_cores", "expected a positive number, got %v", relay.TranscodeCores)
	v.require(relay.StopWindow >= 0 && relay.StopWindow <= timing.MaxStopWindow, "relay.stop_window", "expected a duration up to %v, got %v", timing.MaxStopWindow, relay.StopWindow)
	v.require(relay.MaxRequestRate >= 0, "relay.max_request_rate", "expected a positive rate, got %d", relay.MaxRequestRate)
	v.require(!strings.ContainsFunc(relay.CDNSecret, func(r rune) bool { return r <= ' ' || r > '~' }), "relay.cdn_secret",
		"expected printable ASCII characters without spaces")
}

func (v *validator) checkDirectory(directory Directory) {
	v.require(directory.ShardCount >= 0 && directory.ShardCount <= topology.MaxShardCount, "directory.shard_count", "expected 1 to %d, got %d", topology.MaxShardCount, directory.ShardCount)
	v.checkListener("directory.admin_listen", directory.AdminListen)
	v.require(directory.AdminURL == "" || parseHTTPURL(directory.AdminURL) != nil, "directory.admin_url", "expected an http or https URL, got %q", directory.AdminURL)
	v.checkTLS("directory.tls", directory.TLS)
	if cloud := directory.Cloud; v.require(cloud.Quota >= 0, "directory.cloud.quota", "expected 0 or more, got %d", cloud.Quota) && cloud.Quota > 0 {
		v.require(cloud.NodeMbps > 0, "directory.cloud.node_mbps", "expected the link rate of one instance, got %v", cloud.NodeMbps)
		v.require((len(cloud.URLs) > 0) != (len(cloud.Command) > 0), "directory.cloud", "set exactly one of command and urls")
		v.require(len(cloud.URLs) == 0 || cloud.Secret != "", "directory.cloud.secret", "required with urls")
		v.require(cloud.BatchSize >= 0, "directory.cloud.batch_size", "expected 0 or more, got %d", cloud.BatchSize)
		v.require(cloud.BatchSize == 0 || len(cloud.Command) > 0, "directory.cloud.batch_size", "needs command")
	}
	v.require(directory.ShowWindow == 0 || directory.ShowWindow >= timing.BroadcastGrace && directory.ShowWindow <= time.Hour, "directory.show_window", "expected %v to 1h, got %v", timing.BroadcastGrace, directory.ShowWindow)
	v.require(len(directory.Webhooks) <= maxWebhookCount, "directory.webhooks", "expected at most %d, got %d", maxWebhookCount, len(directory.Webhooks))
	for index, webhook := range directory.Webhooks {
		key := fmt.Sprintf("directory.webhooks[%d]", index)
		v.require(parseHTTPURL(webhook.URL) != nil, key+".url", "expected an http or https URL")
		v.require(len(webhook.Secret) >= minWebhookSecretLength, key+".secret", "expected at least %d bytes, got %d", minWebhookSecretLength, len(webhook.Secret))
		v.require(webhook.Secret != sampleSecret, key+".secret", "this is the sample's placeholder; create a secret with `openssl rand -hex 32`")
	}
}
