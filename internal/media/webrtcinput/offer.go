package webrtcinput

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/rtpinput"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// ErrMalformed is wrapped by the error about text that is no valid SDP. An offer that is valid, but cannot be served,
// gives a *media.InputError.
var ErrMalformed = errors.New("malformed SDP")

// offer is a sender's session description, and what the answer takes from it.
type offer struct {
	// session has no candidates. The relay is an ICE lite agent, and sends only to addresses that have sent to it.
	session     sdp.SessionDescription
	description rtpinput.Description
	engine      *webrtc.MediaEngine
}

// codec is one payload type of a media section.
type codec struct {
	payloadType uint8
	name        string // in lower case
	parameters  string
	hasNACK     bool
}

func parseOffer(text string) (*offer, error) {
	o := &offer{engine: &webrtc.MediaEngine{}}
	if err := o.session.UnmarshalString(text); err != nil {
		return nil, fmt.Errorf("%w: %.200s", ErrMalformed, err)
	} else if len(o.session.MediaDescriptions) == 0 {
		return nil, fmt.Errorf("%w: it has no media section", ErrMalformed)
	}
	o.session.Attributes = removeAttributes(o.session.Attributes, "candidate", "ice-lite")
	for _, section := range o.session.MediaDescriptions {
		section.Attributes = removeAttributes(section.Attributes, "candidate")
		if err := o.addSection(section); err != nil {
			return nil, err
		}
	}
	return o, nil
}

func removeAttributes(attributes []sdp.Attribute, keys ...string) []sdp.Attribute {
	return slices.DeleteFunc(attributes, func(a sdp.Attribute) bool { return slices.Contains(keys, a.Key) })
}

func (o *offer) addSection(section *sdp.MediaDescription) (err error) {
	kind, description := section.MediaName.Media, &o.description
	_, isReceiveOnly := section.Attribute("recvonly")
	_, isInactive := section.Attribute("inactive")
	switch {
	case isReceiveOnly || isInactive:
		return media.NewInputError("the %.20q section sends nothing, expected a=sendonly", kind)
	case kind == "audio" && description.Audio == nil:
		description.Audio, err = o.selectFormat(section, webrtc.RTPCodecTypeAudio)
	case kind == "video" && description.Video == nil:
		description.Layers = listLayers(section)
		if count := len(description.Layers); count > segment.MaxRenditions {
			return media.NewInputError("the offer has %d simulcast layers, limit %d", count, segment.MaxRenditions)
		}
		description.Video, err = o.selectFormat(section, webrtc.RTPCodecTypeVideo)
	default:
		return media.NewInputError("the offer has a further %.20q section, expected one of audio and one of video", kind)
	}
	return err
}

func listLayers(section *sdp.MediaDescription) (names []string) {
	for _, attribute := range section.Attributes {
		fields := strings.Fields(attribute.Value)
		if attribute.Key == "rid" && len(fields) >= 2 && fields[1] == "send" {
			names = append(names, fields[0])
		}
	}
	return names
}

// listCodecs returns the codecs of section in the sender's order of preference.
func listCodecs(section *sdp.MediaDescription) (codecs []codec) {
	var byPayloadType [128]codec
	for _, attribute := range section.Attributes {
		number, value, _ := strings.Cut(attribute.Value, " ")
		payloadType, err := strconv.ParseUint(number, 10, 7)
		if err != nil {
			continue
		}
		switch current := &byPayloadType[payloadType]; attribute.Key {
		case "rtpmap":
			current.payloadType = uint8(payloadType)
			current.name, _, _ = strings.Cut(strings.ToLower(value), "/")
		case "fmtp":
			current.parameters = value
		case "rtcp-fb":
			current.hasNACK = current.hasNACK || value == "nack"
		}
	}
	for _, number := range section.MediaName.Formats {
		if payloadType, err := strconv.ParseUint(number, 10, 7); err == nil && byPayloadType[payloadType].name != "" {
			codecs = append(codecs, byPayloadType[payloadType])
		}
	}
	return codecs
}

func (c codec) getParameter(key string) string {
	for pair := range strings.SplitSeq(strings.ToLower(c.parameters), ";") {
		if value, isFound := strings.CutPrefix(strings.TrimSpace(pair), key+"="); isFound {
			return value
		}
	}
	return ""
}

func (c codec) isOpus() bool { return c.name == "opus" }

// isH264 reports whether c is Baseline, Main or High, and splits large NAL units without interleaving them.
func (c codec) isH264() bool {
	profile := cmp.Or(c.getParameter("profile-level-id"), "42")
	isSupported := slices.Contains([]string{"42", "4d", "64"}, profile[:min(len(profile), 2)])
	return c.name == "h264" && isSupported && c.getParameter("packetization-mode") == "1"
}

// selectFormat chooses a codec of section, and registers it with its feedback and header extensions for the answer.
func (o *offer) selectFormat(section *sdp.MediaDescription, kind webrtc.RTPCodecType) (*rtpinput.Format, error) {
	isSupported, expected := codec.isOpus, "Opus (ffmpeg: -c:a libopus -ar 48000 -ac 2)"
	capability := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: 48_000, Channels: 2}
	if kind == webrtc.RTPCodecTypeVideo {
		isSupported, expected = codec.isH264, "H.264 Baseline, Main or High with packetization-mode=1"
		capability = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264, ClockRate: 90_000}
	}
	codecs := listCodecs(section)
	index := slices.IndexFunc(codecs, isSupported)
	if index < 0 {
		return nil, media.NewInputError("the offer has no supported %s codec: set the encoder to %s", kind, expected)
	}
	chosen := codecs[index]
	format := &rtpinput.Format{PayloadType: chosen.payloadType, HasNACK: chosen.hasNACK}
	capability.SDPFmtpLine = chosen.parameters
	capability.RTCPFeedback = []webrtc.RTCPFeedback{
		{Type: webrtc.TypeRTCPFBNACK}, {Type: webrtc.TypeRTCPFBNACK, Parameter: "pli"}, {Type: webrtc.TypeRTCPFBTransportCC},
	}
	err := o.registerCodec(capability, chosen.payloadType, kind)
	repairIndex := slices.IndexFunc(codecs, func(c codec) bool {
		return c.name == "rtx" && c.getParameter("apt") == strconv.Itoa(int(chosen.payloadType))
	})
	if repairIndex >= 0 {
		repair := codecs[repairIndex]
		format.RepairPayloadType = repair.payloadType
		capability = webrtc.RTPCodecCapability{
			MimeType: kind.String() + "/rtx", ClockRate: capability.ClockRate, SDPFmtpLine: repair.parameters,
		}
		err = cmp.Or(err, o.registerCodec(capability, repair.payloadType, kind))
	}
	if err = cmp.Or(err, o.registerExtensions(section, kind, format)); err != nil {
		return nil, fmt.Errorf("%w: %.200s", ErrMalformed, err)
	}
	return format, nil
}

func (o *offer) registerCodec(capability webrtc.RTPCodecCapability, payloadType uint8, kind webrtc.RTPCodecType) error {
	parameters := webrtc.RTPCodecParameters{RTPCodecCapability: capability, PayloadType: webrtc.PayloadType(payloadType)}
	return o.engine.RegisterCodec(parameters, kind)
}

// registerExtensions leaves out the one for video orientation, so that a phone rotates the pixels.
func (o *offer) registerExtensions(section *sdp.MediaDescription, kind webrtc.RTPCodecType, format *rtpinput.Format) error {
	ids := map[string]*uint8{
		sdp.TransportCCURI: &format.TransportSequenceID, sdp.SDESMidURI: new(uint8),
		sdp.SDESRTPStreamIDURI: &format.LayerID, sdp.SDESRepairRTPStreamIDURI: &format.RepairedLayerID,
	}
	for _, attribute := range section.Attributes {
		var extension sdp.ExtMap
		if attribute.Key != sdp.AttrKeyExtMap || extension.Unmarshal(attribute.String()) != nil {
			continue
		}
		if uri := extension.URI.String(); ids[uri] != nil {
			*ids[uri] = uint8(extension.Value)
			if err := o.engine.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: uri}, kind); err != nil {
				return err
			}
		}
	}
	return nil
}

// credentials are those of one side of an ICE session.
type credentials struct{ fragment, password string }

// parseCredentials returns the first credentials in an SDP, or in a fragment of one (RFC 8840).
func parseCredentials(text string) (parsed credentials) {
	for line := range strings.Lines(text) {
		switch key, value, _ := strings.Cut(strings.TrimSpace(line), ":"); key {
		case "a=ice-ufrag":
			parsed.fragment = cmp.Or(parsed.fragment, value)
		case "a=ice-pwd":
			parsed.password = cmp.Or(parsed.password, value)
		}
	}
	return parsed
}

func (o *offer) setCredentials(next credentials) {
	replace := func(attributes []sdp.Attribute) {
		for index := range attributes {
			switch attribute := &attributes[index]; attribute.Key {
			case "ice-ufrag":
				attribute.Value = next.fragment
			case "ice-pwd":
				attribute.Value = next.password
			}
		}
	}
	replace(o.session.Attributes)
	for _, section := range o.session.MediaDescriptions {
		replace(section.Attributes)
	}
}
