package history

import (
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// isPartial reports whether the answer needs less than the whole record of listed.
func isPartial(listed store.Entry, renditions Renditions) bool {
	return uint32(listed.Key.Sequence) <= MaxSegmentIndex && renditions != NoRenditions && renditions != AllRenditions
}

// readRecord returns the record of listed with at least the selected parts, and the number of bytes that it read.
func (s *session) readRecord(
	listed store.Entry, renditions Renditions,
) (record *store.Record, readSize int, err error) {
	if !listed.IsArchived { // slow object storage must not delay the reads of the disk
		s.Pacer.readSlots <- struct{}{}
		defer func() { <-s.Pacer.readSlots }()
	}
	if isPartial(listed, renditions) {
		if record, readSize = s.readParts(listed, renditions); record != nil {
			return record, readSize, nil
		}
	}
	if record, err = s.records.Read(listed); err != nil {
		return nil, readSize + listed.Size, err
	}
	return record, readSize + record.Size(), nil
}

// readParts reads only the header and the selected parts of a segment. The record's checksum covers all parts, so the
// header is verified by the index's digest, and each part by the header. It returns nil after any failure, which a read
// of the whole record then classifies and reports.
func (s *session) readParts(listed store.Entry, renditions Renditions) (record *store.Record, readSize int) {
	record, offset, err := s.records.ReadHeader(listed)
	if err != nil || len(record.Parts) == 0 || len(record.Parts) > segment.MaxRenditions {
		return nil, 0
	}
	set, sizes, err := decodeSegment(record)
	if err != nil || segment.ComputeHeaderDigest(set, sizes) != record.Digest {
		return nil, 0
	}
	for index, size := range sizes {
		if renditions>>index&1 != 0 {
			record.Parts[index], err = s.records.ReadPart(listed, offset, size)
			readSize += size
			if err != nil || segment.ComputeChecksum(record.Parts[index]) != set[index].Checksum {
				return nil, readSize
			}
		}
		offset += store.PartPrefixSize + size
	}
	return record, readSize
}
