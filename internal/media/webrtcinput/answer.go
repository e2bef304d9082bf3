package webrtcinput

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/pion/sdp/v3"
)

// startBitrate spares a browser the seconds in which it would ramp up from 300 kbit/s, each step with a new resolution.
// Its first feedback corrects a value that is too high.
const startBitrate = 1_500_000

// listCandidates returns the values of the candidate attributes for addresses: UDP first, and TCP where that is blocked.
func listCandidates(addresses []netip.AddrPort) (candidates []string) {
	const udpPriority, tcpPriority = 2130706431, 1671430143 // of host candidates (RFC 8445, 5.1.2; RFC 6544, 4.2)
	add := func(transport string, priority int, suffix string) {
		for index, address := range addresses {
			candidates = append(candidates, fmt.Sprintf("%d 1 %s %d %s %d typ host%s",
				len(candidates)+1, transport, priority-index<<8, address.Addr(), address.Port(), suffix))
		}
	}
	add("udp", udpPriority, "")
	add("tcp", tcpPriority, " tcptype passive")
	return candidates
}

// completeAnswer replaces the candidates of the library's answer, which are those of the local interfaces, and tells
// the sender its bitrates. maxVideoBitrate is 0 if there is no limit.
func completeAnswer(text string, addresses []netip.AddrPort, maxVideoBitrate uint64) (string, error) {
	var answer sdp.SessionDescription
	if err := answer.UnmarshalString(text); err != nil {
		return "", err
	}
	for index, section := range answer.MediaDescriptions {
		section.Attributes = removeAttributes(section.Attributes, "candidate", "end-of-candidates")
		if index == 0 {
			for _, candidate := range listCandidates(addresses) {
				section.WithValueAttribute("candidate", candidate)
			}
			section.WithPropertyAttribute("end-of-candidates")
		}
		if section.MediaName.Media == "video" {
			setBitrates(section, maxVideoBitrate)
		}
	}
	completed, err := answer.Marshal()
	return string(completed), err
}

func setBitrates(section *sdp.MediaDescription, maxBitrate uint64) {
	firstBitrate := uint64(startBitrate)
	if maxBitrate > 0 {
		firstBitrate = min(firstBitrate, maxBitrate)
		section.Bandwidth = []sdp.Bandwidth{{Type: "AS", Bandwidth: maxBitrate / 1000}, {Type: "TIAS", Bandwidth: maxBitrate}}
	}
	for index := range section.Attributes {
		attribute := &section.Attributes[index]
		if attribute.Key == "fmtp" && strings.Contains(attribute.Value, "packetization-mode") {
			attribute.Value += fmt.Sprintf(";x-google-start-bitrate=%d", firstBitrate/1000)
		}
	}
}

// extractFragment returns the lines of answer that the response to an ICE restart has (RFC 9725, 4.3.3).
func extractFragment(answer string) string {
	prefixes := []string{"a=ice-", "a=group:BUNDLE", "m=", "a=mid:", "a=candidate:", "a=end-of-candidates"}
	var fragment strings.Builder
	sectionCount := 0
	for line := range strings.Lines(answer) {
		if strings.HasPrefix(line, "m=") {
			sectionCount++
		}
		for _, prefix := range prefixes {
			if strings.HasPrefix(line, prefix) && sectionCount <= 1 {
				fragment.WriteString(line)
			}
		}
	}
	return fragment.String()
}
