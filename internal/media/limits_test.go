package media

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

// encodeDeclaredSamples returns a moof box with runCount runs of sampleCount samples, each of sampleSize bytes.
func encodeDeclaredSamples(runCount int, sampleCount, sampleSize uint32) []byte {
	var w boxWriter
	w.putBox("moof", func() {
		for range runCount {
			w.putBox("traf", func() {
				w.putWordBox("tfhd", tfhdDefaultSize|tfhdDefaultBaseIsMoof, 1, sampleSize)
				w.putWordBox("trun", trunDataOffset, sampleCount, uint32(48*runCount+2*boxHeaderSize))
			})
		}
	})
	return w.buffer
}

func TestDeclaredSamplesAreBoundedByThePayload(t *testing.T) {
	encodeData := func(size int) []byte {
		var w boxWriter
		w.putBox("mdat", func() { w.putZeros(size) })
		return w.buffer
	}
	for name, fragments := range map[string][]byte{
		"no mdat":          bytes.Repeat(encodeDeclaredSamples(1, maxFragmentSampleCount, 1), 20),
		"empty samples":    bytes.Repeat(append(encodeDeclaredSamples(1, maxFragmentSampleCount, 0), encodeData(0)...), 20),
		"one-byte samples": bytes.Repeat(append(encodeDeclaredSamples(1, 4000, 1), encodeData(4000)...), 50),
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RequireProportionalCost(t, func() int {
				if _, err := SliceFragments(AppendInit(nil, []*Config{blackConfig}), fragments, 0, time.Second); err == nil {
					t.Error("the payload was accepted")
				}
				return len(fragments)
			})
		})
	}
}

func TestPicturesOfOneSampleAreBounded(t *testing.T) {
	data := bytes.Repeat([]byte("\x00\x00\x00\x04\x65\x88\x84\x3a"), 1<<20)
	a := assembler{}
	if _, err := a.addSample(Sample{Config: blackConfig, Data: data}); err == nil || len(a.pieces) > maxQueuedSampleCount+1 {
		t.Errorf("got %d pieces and error %v, expected a refusal", len(a.pieces), err)
	}
}

func TestUnitsThatSpanMessagesAreJoinedInLinearTime(t *testing.T) {
	const messageCount = 20_000
	message := []byte("\xff\x00\x00\x00\x02\x0c") // ends one unit of filler data and starts the next
	testutil.RequireProportionalCost(t, func() int {
		a := assembler{}
		a.addSample(Sample{Config: blackConfig, Data: message[1:]})
		for range messageCount {
			a.addSample(Sample{Config: blackConfig, Data: message})
		}
		if expected := (messageCount+1)*len(message) - 1; len(a.incomplete.Data) != expected {
			t.Errorf("%d bytes are held, expected %d", len(a.incomplete.Data), expected)
		}
		return messageCount * len(message)
	})
}

func TestCroppingHidesNoOversizedPicture(t *testing.T) {
	for macroblockCount, isValid := range map[uint32]bool{100: true, 60_000: false} {
		var w bitWriter
		w.putGolomb(0, 0, 2, 1) // the ID, the size of frame_num, pic_order_cnt_type and the reference count
		w.putBits(1, 0)
		w.putGolomb(macroblockCount-1, macroblockCount-1)
		w.putBits(3, 0b111) // frames only, direct_8x8_inference_flag and cropping
		w.putGolomb(0, 8*(macroblockCount-1), 0, 8*(macroblockCount-1))
		w.putBits(2, 0b01)
		sps := appendEscaped([]byte("\x67\x42\xc0\x1e"), w.data)
		record := slices.Concat([]byte("\x01\x42\xc0\x1e\xff\xe1\x00"), []byte{byte(len(sps))}, sps, []byte{0})
		if _, err := ParseVideoConfig(record, 0); (err == nil) != isValid {
			t.Errorf("a side of %d macroblocks got error %v", macroblockCount, err)
		}
	}
}
