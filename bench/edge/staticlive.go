//go:build linux

package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// A playlist lists listedSegmentCount segments, the last partListedCount of them with their parts, as a relay's does.
	listedSegmentCount, partListedCount = 10, 3
	// firstStaticNumber is that of the segment whose capture begins at staticLive.start.
	firstStaticNumber = 100
	// keptSegmentCount bounds the files of past segments.
	keptSegmentCount = 15

	staticEntryPath    = "/index.m3u8"
	staticMultivariant = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlive.m3u8\n"
)

// staticLive is a live HLS stream in files, which are written ahead of time. Each version of the playlist has a file,
// and the players withhold a blocking reload until its version is due. That is the least work that nginx can have.
type staticLive struct {
	start       time.Time
	segmentSize int
	// shape has one chunk unless the stream has parts.
	shape synthetic.Shape
}

func getStaticSequence(number int) segment.Sequence { return segment.NewSequence(1, uint32(number)) }

func (l *staticLive) hasParts() bool { return l.shape.CountChunks() > 1 }

func (l *staticLive) getCaptureTime(number int) time.Time {
	return l.start.Add(time.Duration(number-firstStaticNumber) * time.Second)
}

// getHoldTime returns the time until the version of the playlist that address requests is due.
func (l *staticLive) getHoldTime(address *url.URL) time.Duration {
	query := address.Query()
	number, err := strconv.Atoi(query.Get("_HLS_msn"))
	if err != nil {
		return 0
	}
	partIndex, _ := strconv.Atoi(query.Get("_HLS_part")) // 0 without parts
	return time.Until(l.getCaptureTime(number).Add(l.shape.GetStart(partIndex + 1)))
}

// formatPlaylist returns the version whose newest piece is the given part.
func (l *staticLive) formatPlaylist(lastNumber, lastPartIndex int) []byte {
	text := []byte("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES")
	if l.hasParts() {
		text = append(text, ",PART-HOLD-BACK=0.75\n#EXT-X-PART-INF:PART-TARGET=0.25"...)
	}
	first := lastNumber - listedSegmentCount + 1
	date := l.getCaptureTime(first).UTC().Format("2006-01-02T15:04:05.000Z")
	text = fmt.Appendf(text, "\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-PROGRAM-DATE-TIME:%s\n", first, date)
	for number := first; number <= lastNumber; number++ {
		sequence, partCount := uint64(getStaticSequence(number)), l.shape.CountChunks()
		if number == lastNumber {
			partCount = lastPartIndex + 1
		}
		for index := 0; l.hasParts() && lastNumber-number < partListedCount && index < partCount; index++ {
			duration := l.shape.ChunkDuration.Seconds()
			text = fmt.Appendf(text, "#EXT-X-PART:DURATION=%.5f,URI=\"%d.%d.m4s\"\n", duration, sequence, index)
		}
		if partCount == l.shape.CountChunks() {
			text = fmt.Appendf(text, "#EXTINF:1.00000,\n%d.m4s\n", sequence)
		}
	}
	return text
}

// buildFiles returns the files of one segment by name. nginx.conf maps a reload's query to such a name.
func (l *staticLive) buildFiles(number int) map[string][]byte {
	sequence, payload := getStaticSequence(number), make([]byte, l.segmentSize)
	newPayloadKey(0, sequence).Fill(payload, 0)
	files := map[string][]byte{fmt.Sprintf("%d.m4s", uint64(sequence)): payload}
	if !l.hasParts() {
		files[fmt.Sprintf("live-%d-.m3u8", number)] = l.formatPlaylist(number, 0)
		return files
	}
	for index := range l.shape.CountChunks() {
		start, end := l.shape.GetOffset(l.segmentSize, index), l.shape.GetOffset(l.segmentSize, index+1)
		files[fmt.Sprintf("%d.%d.m4s", uint64(sequence), index)] = payload[start:end]
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		writer.Write(l.formatPlaylist(number, index)) // a buffer does not fail
		writer.Close()
		files[fmt.Sprintf("live-%d-%d.m3u8.gz", number, index)] = compressed.Bytes()
	}
	return files
}

// writeFiles keeps directory a segment ahead of the players until ctx ends. A failure shows as the players' 404.
func (l *staticLive) writeFiles(ctx context.Context, directory string) {
	replaceFile := func(name string, content []byte) {
		os.WriteFile(filepath.Join(directory, "new"), content, 0o600)
		os.Rename(filepath.Join(directory, "new"), filepath.Join(directory, name))
	}
	replaceFile(staticEntryPath, []byte(staticMultivariant))
	for number := firstStaticNumber - listedSegmentCount; ; number++ {
		if sleep(ctx, time.Until(l.getCaptureTime(number-1))) != nil {
			return
		}
		for name, content := range l.buildFiles(number) {
			replaceFile(name, content)
		}
		for name := range l.buildFiles(number - keptSegmentCount) {
			os.Remove(filepath.Join(directory, name))
		}
		replaceFile("live--.m3u8", l.formatPlaylist(number-2, l.shape.CountChunks()-1)) // a newcomer's
	}
}
