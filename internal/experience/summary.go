package experience

import (
	"encoding/binary"
	"iter"
)

// A summary is the relay's region, followed by an entry for the total, whose name is empty, and for each stream. An
// entry is a name, a number of reports and counts. Numbers are varints, and a varint length precedes the other fields.

// MaxSummarySize bounds a summary. The streams with the fewest reports are left out.
const MaxSummarySize = 128 << 10

type entry struct {
	name        []byte
	reportCount int
	counts      []byte // of sparseHistogram.appendCounts
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

func appendEntry(buffer []byte, name string, h *sparseHistogram) []byte {
	buffer = binary.AppendUvarint(appendField(buffer, []byte(name)), h.reportCount)
	return appendField(buffer, h.appendCounts(nil))
}

// cutField returns nil twice for a field that is cut off.
func cutField(data []byte) (field, rest []byte) {
	size, rest := cutUvarint(data)
	if size > uint64(len(rest)) {
		return nil, nil
	}
	return rest[:size], rest[size:]
}

// iterateEntries yields the entries that follow a summary's region.
func iterateEntries(data []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for count := 0; len(data) > 0 && count <= maxStreamCount; count++ {
			var next entry
			var reportCount uint64
			next.name, data = cutField(data)
			reportCount, data = cutUvarint(data)
			next.counts, data = cutField(data)
			if next.reportCount = int(min(reportCount, maxCount)); !yield(next) {
				return
			}
		}
	}
}
