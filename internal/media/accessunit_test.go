package media_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func joinUnits(units ...[]byte) (data []byte) {
	for _, unit := range units {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(unit))), unit...)
	}
	return data
}

// newSlice returns a slice of picture index for sps180p. It starts at macroblock 0, 1 or 2. Every tenth picture is an IDR picture.
func newSlice(index, firstMacroblock int) []byte {
	address, addressSize := uint32(firstMacroblock+1), 1+2*min(firstMacroblock, 1)
	nalHeader, fields, size := byte(0x41), uint32(0b00110_1_0000|index%10)<<1, 11 // P slice, PPS 0, frame_num
	if index%10 == 0 {
		nalHeader, fields, size = 0x65, 0b0001000_1_0000_1, 13 // I slice, PPS 0, frame_num 0, idr_pic_id 0
	}
	header := (address<<size | fields) << (16 - addressSize - size)
	return []byte{nalHeader, byte(header >> 8), byte(header), 0xff, byte(index + 1), 0x80}
}

var delimiter, userDataSEI, recoveryPointSEI, fillerData = []byte{9, 0xf0}, []byte{6, 5, 1, 7, 0x80}, []byte{6, 5, 1, 7, 6, 1, 0xc4, 0x80}, []byte{12, 0xff, 0x80}

func TestAccessUnitsDoNotDependOnMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const pictureCount, frameDuration = 25, 40 * time.Millisecond
		config := newVideoConfig(t, sps180p)
		marking := rapid.SampledFrom([]string{"exact", "all", "none"}).Draw(t, "keyframeMarking")
		var expected, messages []media.Sample
		for index := range pictureCount {
			units := rapid.SampledFrom([][][]byte{nil, {userDataSEI}, {delimiter, userDataSEI, userDataSEI}}).Draw(t, "prefix")
			units, prefixCount := slices.Clone(units), len(units)
			// Baseline allows any order of slices.
			for _, address := range rapid.Permutation([]int{0, 1, 2}[:rapid.IntRange(1, 3).Draw(t, "sliceCount")]).Draw(t, "slices") {
				units = append(units, newSlice(index, address))
			}
			if rapid.Bool().Draw(t, "hasFiller") {
				units = append(units, fillerData)
			}
			picture := media.Sample{Config: config, DecodeTime: time.Duration(index) * frameDuration, Keyframe: index%10 == 0, Data: joinUnits(units...)}
			expected = append(expected, picture)
			picture.Keyframe = marking == "all" || marking == "exact" && picture.Keyframe
			for position, unit := range units {
				picture.Data = joinUnits(unit)
				// A message has the timestamp of the first picture that starts in it.
				canJoin := position > 0 && position != prefixCount || len(messages) > 0 && position < prefixCount || position > 0 && messages[len(messages)-1].DecodeTime == picture.DecodeTime
				switch last := len(messages) - 1; rapid.SampledFrom([]string{"join", "separate", "split"}).Draw(t, "message") {
				case "join":
					if canJoin {
						messages[last].Data = slices.Concat(messages[last].Data, picture.Data)
						continue
					}
				case "split":
					head := picture
					head.Data, picture.Data = picture.Data[:5], picture.Data[5:]
					messages = append(messages, head)
				}
				messages = append(messages, picture)
			}
		}
		actual := readTrack(t, packageSamples(t, messages), 0, media.Video)
		if len(actual) == pictureCount { // the first picture gains the parameter sets, after any delimiter
			actual[0].Data, expected[0].Data = bytes.TrimPrefix(actual[0].Data, joinUnits(delimiter)), bytes.TrimPrefix(expected[0].Data, joinUnits(delimiter))
		}
		checkTrack(t, actual, expected)
		for index := range actual {
			if actual[index].DecodeTime != expected[index].DecodeTime {
				t.Fatalf("picture %d is at %v, expected %v", index, actual[index].DecodeTime, expected[index].DecodeTime)
			}
		}
	})
}

func TestSeveralPicturesInOneMessageAreSeparated(t *testing.T) {
	config := newVideoConfig(t, sps180p)
	var expected, messages []media.Sample
	for index := range 20 {
		picture := media.Sample{Config: config, DecodeTime: time.Duration(index) * time.Second / 30, Keyframe: index%10 == 0, Data: joinUnits(userDataSEI, newSlice(index, 0))}
		if expected = append(expected, picture); index == 5 || index == 10 {
			messages[len(messages)-1].Data = slices.Concat(messages[len(messages)-1].Data, picture.Data)
		} else {
			messages = append(messages, picture)
		}
	}
	checkTrack(t, readTrack(t, packageSamples(t, messages), 0, media.Video), expected)
}

func TestRecoveryPointStartsAStreamWithoutIDRPictures(t *testing.T) {
	var video []media.Sample
	for index := 1; index < 10; index++ {
		video = append(video, media.Sample{Config: newVideoConfig(t, sps180p), DecodeTime: time.Duration(index) * 40 * time.Millisecond, Data: joinUnits(newSlice(index, 0))})
	}
	video[3].Keyframe, video[3].Data = true, joinUnits(recoveryPointSEI, newSlice(4, 0))
	checkTrack(t, readTrack(t, packageSamples(t, video), 0, media.Video), video[3:])
}

// FuzzAccessUnits sends data as messages that end at each byte 0xfe.
func FuzzAccessUnits(f *testing.F) {
	f.Add(slices.Concat(joinUnits(recoveryPointSEI), []byte{0xfe}, joinUnits(newSlice(0, 0)), []byte{0xfe}, joinUnits(newSlice(0, 1), fillerData, delimiter, newSlice(1, 0))))
	f.Fuzz(testutil.LimitCost(func(t *testing.T, data []byte) {
		var packager media.Packager
		config := newVideoConfig(t, sps180p)
		original := bytes.Clone(data)
		for index, message := range bytes.Split(data, []byte{0xfe}) {
			data, _ := media.ConvertAnnexB(message, index%2 == 1)
			if _, err := packager.Add(media.Sample{Config: config, DecodeTime: time.Duration(index/2) * 40 * time.Millisecond, Keyframe: true, Data: data}); err != nil {
				return
			}
		}
		if packager.Flush(); !bytes.Equal(data, original) {
			t.Fatal("the packager changed its input")
		}
	}))
}
