package transcode

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

// FLV carries the pictures in both directions, because each tag is complete as soon as it is written.
const (
	flvHeader        = "FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00"
	tagHeaderSize    = 11
	videoHeaderSize  = 5
	tagTypeVideo     = 9
	codecAVC         = 7
	frameTypeKey     = 1
	frameTypeInter   = 2
	packetTypeRecord = 0
	packetTypeFrame  = 1
)

// videoTag is an AVC video tag. Its times are whole milliseconds.
type videoTag struct {
	packetType                   byte
	isKeyframe                   bool
	decodeTime, presentationTime time.Duration
	data                         []byte
}

func appendTag(buffer []byte, tag videoTag) []byte {
	size, timestamp, frameType := uint32(videoHeaderSize+len(tag.data)), uint32(tag.decodeTime.Milliseconds()), byte(frameTypeInter)
	if tag.isKeyframe {
		frameType = frameTypeKey
	}
	buffer = binary.BigEndian.AppendUint32(buffer, tagTypeVideo<<24|size)
	buffer = append(binary.BigEndian.AppendUint32(buffer, timestamp<<8|timestamp>>24), 0, 0, 0, frameType<<4|codecAVC)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(tag.packetType)<<24|uint32((tag.presentationTime-tag.decodeTime).Milliseconds())&0xffffff)
	return binary.BigEndian.AppendUint32(append(buffer, tag.data...), tagHeaderSize+size)
}

// readTags passes each AVC tag of an FLV stream to handle. It returns io.EOF if the stream ends between two tags.
func readTags(reader io.Reader, handle func(videoTag)) error {
	if _, err := io.CopyN(io.Discard, reader, int64(len(flvHeader))); err != nil {
		return err
	}
	for {
		var header [tagHeaderSize]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(header[:]) & 0xffffff)
		body := make([]byte, size+4)
		if _, err := io.ReadFull(reader, body); err != nil {
			return fmt.Errorf("read an FLV tag of %d bytes: %w", size, io.ErrUnexpectedEOF)
		}
		if header[0] != tagTypeVideo || size <= videoHeaderSize || body[0]&0xf != codecAVC {
			continue
		}
		timestamp := binary.BigEndian.Uint32(header[4:])
		tag := videoTag{
			packetType: body[1], isKeyframe: body[0]>>4 == frameTypeKey, data: body[videoHeaderSize:size:size],
			decodeTime: time.Duration(timestamp>>8|timestamp<<24) * time.Millisecond,
		}
		tag.presentationTime = tag.decodeTime + time.Duration(int32(binary.BigEndian.Uint32(body[1:])<<8)>>8)*time.Millisecond
		handle(tag)
	}
}
